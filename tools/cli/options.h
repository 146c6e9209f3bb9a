// Validators and conversions for the values of command-line options.
#pragma once

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <charconv>

#include "seqlink/types.h"

namespace seqlink::cli {

// Keeps versions below 2^53, which JSON readers hold exactly, and refuses a time in nanoseconds.
inline constexpr double kMaxRestoreTimeUs = 8e15;

// Both ends are inclusive. Unlike CLI::Range, it refuses NaN.
[[nodiscard]] inline CLI::Validator make_range_validator(double minimum, double maximum) {
  return {[=](const std::string& text) {
            double value = 0;
            const bool is_valid =
                CLI::detail::lexical_cast(text, value) && value >= minimum && value <= maximum;
            return is_valid ? std::string()
                            : fmt::format("{} is not a number from {} to {}", text, minimum, maximum);
          },
          ""};
}

// For Option::transform. CLI11 alone reads "010" as octal, "" as 0 and an overflow as the maximum.
[[nodiscard]] inline CLI::Validator make_decimal_validator() {
  return {[](std::string& text) {
            std::uint64_t value = 0;
            const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
            if (error != std::errc{} || *end != '\0') {
              return fmt::format("\"{}\" is not an unsigned 64-bit decimal integer", text);
            }
            text = std::to_string(value);
            return std::string();
          },
          ""};
}

// Keeps an unset shell variable from selecting an option's default.
[[nodiscard]] inline CLI::Validator make_non_empty_validator() {
  return {[](const std::string& text) { return text.empty() ? "the value is empty" : ""; }, ""};
}

[[nodiscard]] inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

[[nodiscard]] inline Duration to_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace seqlink::cli
