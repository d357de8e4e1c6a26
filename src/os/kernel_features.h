#pragma once

// What this kernel can do. It is asked, since distributions add features to old versions.

namespace pagelend::kernel {

/// Each names a feature that this way of serving memory needs and the kernel lacks, or gives null.
/// Any user may ask. A feature counts as present if a sandbox or a limit forbids the question.
const char* lacks_for_agent();
const char* lacks_for_swap();
const char* lacks_for_mount();

/// What to do where the agent lacks a feature, and swap is off.
const char* advice_without_agent();

}  // namespace pagelend::kernel
