// The rows of the data path's table. Each compares seqlink with its references, in alternating trials.
#pragma once

#include <cstdint>
#include <string>

namespace seqlink::datapath {

struct TableOptions {
  std::uint32_t repeat_count = 3;
  std::string row_filter;       // A part of the titles of the rows to run.
  std::string trial_arguments;  // They override those of every trial.
};

// Prints a Markdown table to stdout, and each trial's result to stderr. Throws if a trial fails.
void print_table(const TableOptions& options);

}  // namespace seqlink::datapath
