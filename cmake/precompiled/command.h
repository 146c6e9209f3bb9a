// The precompiled header of the `seqlink` command. See library.h.
#pragma once

#ifndef __clang_analyzer__
#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "library.h"
#endif
