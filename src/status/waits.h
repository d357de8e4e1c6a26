#pragma once

#include <array>
#include <cstdint>

namespace pagelend {

/// A node's status counts page waits in buckets with these upper bounds, and a last one for the
/// rest.
inline constexpr std::array<uint32_t, 15> kWaitBoundsUs{
    50,   100,    150,    200,    300,     500,       1000,      2000,
    5000, 10'000, 20'000, 50'000, 100'000, 1'000'000, 10'000'000};

}  // namespace pagelend
