#pragma once

// The one judge of which file and version this is, and of whether it has changed. A status can end
// trust, but never excuses a change: only content can. The agent uses what is inline.

#include <sys/stat.h>

#include <chrono>
#include <cstdint>
#include "abi/version.h"

namespace pagelend {

class FileSystem;

/// Asks the file's server, once that has all that this machine has written. Throws
/// std::system_error.
Version present_version(int file);
/// The same, and false if it cannot tell. If the version is settled, all that has been read of the
/// file so far is then that version's content.
bool still_has(int file, const Version& version);

/// For so long after a version was first seen, a change may still leave it as it is.
std::chrono::nanoseconds time_to_settle(const FileSystem& system, const Version& version);
/// Returns once the file has that version, and any further change is sure to give it another. That
/// takes up to a tick of its ctime, and on a local disk the right to a file lease. Otherwise it
/// throws std::runtime_error, whose message is a clause about the file.
void settle(int file, const Version& version, std::chrono::nanoseconds seen_for = {});
inline constexpr const char* kOpenForWriting = "it is open for writing";
/// A part of that, for a file system that shows every writer.
void require_no_writer(int file);

/// Nothing shows a program that has a server's file mapped there, and its store to a dirty page
/// moves no time. Linux cleans a page within 35 s.
inline constexpr std::chrono::nanoseconds kLongestWriteBack = std::chrono::minutes(1);
/// So such a file may still get other content under this version, unless this process has seen the
/// version for that long, or its ctime is a day old. The mtime counts for nothing, since its owner
/// can set it, and the server's clock need not agree with this machine's.
bool may_be_unfinished(const Version& version);

}  // namespace pagelend
