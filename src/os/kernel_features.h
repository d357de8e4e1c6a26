#pragma once

// What this kernel can do. It is asked, since distributions add features to old versions.

#include <string>
#include <vector>

namespace pagelend::kernel {

/// SO_PEERPIDFD, of Linux 6.5.
inline constexpr int kPeerPidfd = 77;

/// Each names a feature that this way of serving memory needs and the kernel lacks, or gives null.
/// Any user may ask. A feature counts as present if a sandbox or a limit forbids the question.
/// `may_be_old` is Config::page_on_old_kernel.
const char* lacks_for_agent(bool may_be_old);
const char* lacks_for_swap();
const char* lacks_for_mount();

/// The agent can do without these, in older ways. For tests, PAGELEND_OLD_KERNEL=1 denies them all,
/// and allows those ways. A daemon that takes jobs over must be given the same.
bool has_moves();
bool has_poison();
bool has_peer_pidfd();
/// UFFDIO_CONTINUE can write-protect what it maps.
bool maps_write_protected();
/// A userfaultfd can watch a mapping of shared memory as images need it. No setting denies it.
bool has_images();
/// The names of those that are lacking.
std::vector<const char*> lacks_for_speed();

/// What to do where the agent lacks a feature, and swap is off.
const char* advice_without_agent();
/// What a job is told then.
std::string refusal_without(const char* feature);

}  // namespace pagelend::kernel
