// The precompiled header of the tests. See library.h.
#pragma once

#ifndef __clang_analyzer__
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "library.h"
#endif
