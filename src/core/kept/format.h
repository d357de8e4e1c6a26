#pragma once

// What a daemon keeps in shared memory, so that the next one can take its jobs over. A release that
// changes a record or job::kProtocolVersion needs a new kFormat. Its daemon then does not start
// while jobs of another format wait. docs/restarts.md describes the format.

#include <array>
#include <cstddef>
#include <cstdint>

namespace pagelend::kept {

inline constexpr uint32_t kFormat = 2;

/// Names a record. A record that is made later has a higher one, and 0 names none.
using Id = uint64_t;

/// The owner of records that do not count.
inline constexpr Id kNobody = UINT64_MAX;

enum class Kind : uint8_t {
  free,
  doubt,
  listener,
  key,
  eras,
  job,
  parked_files,
  inherited_latch,
  process,
  messages,
  space,
  area,
  chunk,
  event,
  fork_doubt,
  lanes,
  grant = 16,
  array,
  agent,
  file,
  image = 22,
  left_mapping,
  scratch,
  staged_pages,
  checksums,
  patches,
  patch_bases,
  shelf,
  set = 31,
  lender,
  lent_block,
  cgroup = 35,
  history,
  note,
  expected_forks,
  overtaken,
  option_rules = 42,
  program_use,
  terms,
  turn = 50,
  job_page,
  shared_block = 54,
};

/// The memory is cut into slabs. Each starts with this, and then has cells of one size.
struct SlabHeader {
  static constexpr size_t kSlabBytes = size_t{64} << 10U;

  /// It is 0 in a slab that is unused.
  uint64_t cell_bytes;
};

/// A cell starts with this. One of the structs below follows, and for some of them a tail.
struct Header {
  Id id;
  /// A record counts only if a chain of owners leads to it from one whose owner is 0.
  Id owner;
  uint32_t slab;
  /// Of the struct and its tail.
  uint16_t bytes;
  /// The struct starts with this many descriptors, which stay open. A negative one is unused.
  uint8_t descriptors;
  /// It is written last when a record is made, and first when it is dropped.
  Kind kind;
};

template <size_t kCount>
using Descriptors = std::array<int32_t, kCount>;
using Wide = std::array<uint64_t, 2>;

/// While it exists, its owner's job is in a state that cannot be taken over. The tail says which.
struct Doubt {
  static constexpr Kind kKind = Kind::doubt;
  uint64_t unused;
};

/// The job socket.
struct Listener {
  static constexpr Kind kKind = Kind::listener;
  Descriptors<1> descriptors;
};

/// The key of the private pages that were lent in one generation, which is one daemon's life.
/// One that a Scratch owns is the key of its file.
struct Key {
  static constexpr Kind kKind = Kind::key;
  uint32_t generation;
  std::array<std::byte, 32> key;
};

struct Eras {
  static constexpr Kind kKind = Kind::eras;
  uint64_t last_era;
  uint32_t generation;
};

/// Its tail is the text with which it was started.
struct Job {
  static constexpr Kind kKind = Kind::job;
  /// The connection to its keeper.
  Descriptors<1> descriptors;
  /// What its agents speak.
  uint32_t protocol;
  Wide token;
  uint64_t cap_bytes;
  uint64_t step_bytes;
  uint32_t processes_started;
  uint32_t takeovers;
  /// See job::Kind::unseen_reads.
  bool has_unseen_reads;
};

/// What a job's readers of indexes share: see reads::JobPage.
struct JobPage {
  static constexpr Kind kKind = Kind::job_page;
  Descriptors<1> descriptors;
  uint32_t user;
  Wide token;
};

/// What a Job has asked for, in bytes. Each is 0 if it has not.
struct Terms {
  static constexpr Kind kKind = Kind::terms;
  /// The most that it may keep on lenders.
  uint64_t borrow_bytes;
  /// The same for all the steps that its Slurm job has on the node, and their resident memory.
  uint64_t slurm_borrow_bytes;
  uint64_t slurm_job_bytes;
  /// 1 if the submit filter has granted what that job may borrow.
  uint64_t is_licensed;
  /// 1 if its user has named indexes for it.
  uint64_t has_own_indexes;
};

/// Its tail has a Job's rules, as in `rules_of`. Without it, each of the job's options is off.
struct OptionRules {
  static constexpr Kind kKind = Kind::option_rules;
  uint64_t unused;
};

/// For each Option, a Setting, a OptionSource and an OptionOutcome. The tail names one of a Job's
/// programs.
struct ProgramUse {
  static constexpr Kind kKind = Kind::program_use;
  std::array<uint8_t, 4> settings;
  std::array<uint8_t, 4> sources;
  std::array<uint8_t, 4> outcomes;
};

/// The memory cgroup in which a Job was started, or after that one which it has entered. Its tail
/// is the cgroup's folder.
struct Cgroup {
  static constexpr Kind kKind = Kind::cgroup;
  /// How many are above it.
  uint32_t depth;
  bool is_v1;
  /// MemoryCgroup::kills at that time.
  uint64_t kills;
  /// For one that it has entered: so many of the machine's are known to be none of the job's.
  uint64_t kills_on_machine = 0;
};

/// What a Job's report is made of. It lags by a moment.
struct History {
  static constexpr Kind kKind = Kind::history;
  struct Peaks {
    uint64_t limit_pages;
    uint64_t resident_pages;
    uint64_t touched_pages;
    uint64_t excess_pages;
    uint64_t unpaged_bytes;
  };
  /// The buckets, and the count, sum and maximum in nanoseconds.
  using Waits = std::array<uint64_t, 768 + 3>;

  /// By the monotonic clock.
  int64_t started_ns;
  Peaks peaks;
  /// In the order of jobs/job_history.cc. The unused ones are 0, and the last is the most
  /// pages that it has had on lenders.
  std::array<uint64_t, 32> counts;
  int64_t scout_ns;
  Waits waits;
  Waits waits_before_disk;
};

/// Its tail is a line of a Job's report.
struct Note {
  static constexpr Kind kKind = Kind::note;
  uint64_t unused;
};

struct ParkedFiles {
  static constexpr Kind kKind = Kind::parked_files;
  /// The sending end and the receiving end.
  Descriptors<2> descriptors;
  /// At least this many are in flight.
  uint64_t messages;
};

struct InheritedLatch {
  static constexpr Kind kKind = Kind::inherited_latch;
  Descriptors<1> descriptors;
};

struct Process {
  static constexpr Kind kKind = Kind::process;

  /// Its userfaultfd.
  Descriptors<1> descriptors;
  bool makes_raw_calls;
  /// Control::is_anchored, while it has no agent.
  bool is_anchored;
  /// No raw mremap can add to its memory, as long as it has an agent.
  bool lacks_raw_growth;
  uint64_t number;
  uint64_t doorbell;
  /// The number of its parent, for as long as that is held inside the fork.
  uint64_t forking_parent;
  /// The change that the agent has announced.
  Wide announced;
};

/// The further userfaultfds of a process, or of a child that is still an Event. A Job owns it.
struct Lanes {
  static constexpr Kind kKind = Kind::lanes;
  Descriptors<8> descriptors;
  /// The main one, which another record names.
  int32_t main;
  /// As in job::Stripes.
  uint8_t count;
  uint8_t bits;
};

/// Threads of a Process that have been let into the C library's fork, and have no child yet.
struct ExpectedForks {
  static constexpr Kind kKind = Kind::expected_forks;
  uint64_t count;
};

/// The last read of a process's userfaultfd. The main one's is the oldest, and its lanes' follow.
struct Messages {
  static constexpr Kind kKind = Kind::messages;
  static constexpr size_t kMessageBytes = 32;
  static constexpr size_t kMessages = 64;

  /// One more than the place of the message that is being made an Event, or 0.
  uint64_t hearing;
  /// The kernel puts the userfaultfd's messages here. Each event is wiped when it has been heard.
  std::array<std::byte, kMessages * kMessageBytes> messages;
};

/// A process's address space, which owns its areas, chunks and events.
struct Space {
  static constexpr Kind kKind = Kind::space;
  /// Why watched memory without an area may not be zeros.
  enum class Suspicion : uint8_t { none, file, fork };
  Suspicion suspicion;
};

/// Where two overlap, the later one counts.
struct Area {
  static constexpr Kind kKind = Kind::area;
  uint64_t start;
  uint64_t end;
  uint64_t offset;
  Id file;
  Id image;
  bool shared;
  bool writable;
  bool wiped_on_fork;
  bool omitted_on_fork;
  bool is_unconfirmed;
};

/// Its tail is its page table entries, each of which ends with a slot of 4 bytes and a byte of
/// flags. Where two overlap, a backup counts.
struct Chunk {
  static constexpr Kind kKind = Kind::chunk;
  /// Where its first page starts.
  uint64_t origin;
  /// Its range, from the origin.
  uint32_t start;
  uint32_t end;
  uint8_t entry_bytes;
  bool is_backup;
};

/// A change to the mappings that has been heard of. Applied ones stay until no other is on its way.
struct Event {
  static constexpr Kind kKind = Kind::event;
  enum class Type : uint8_t { unmapped, discarded, moved, forked };
  enum class Stage : uint8_t { heard, admitted, applied };

  /// A forked child's userfaultfd.
  Descriptors<1> descriptors;
  Type type;
  Stage stage;
  uint64_t start;
  uint64_t end;
  /// For a move: its target, the bytes that have been moved, and those whose chunks are on their
  /// way.
  uint64_t to;
  uint64_t moved_bytes;
  uint64_t moving_bytes;
};

/// What was still an area where a move has landed. It belongs to that Event.
struct Overtaken {
  static constexpr Kind kKind = Kind::overtaken;
  uint64_t start;
  uint64_t end;
};

/// Where the child of a fork that is under way may differ from its parent's tables. It belongs to
/// the Job.
struct ForkDoubt {
  static constexpr Kind kKind = Kind::fork_doubt;
  /// The descriptor of the parent's fork latch.
  int32_t latch;
  /// Otherwise the range may only have been unmapped.
  bool is_unknown;
  uint64_t start;
  uint64_t end;
};

/// Its Areas are the blocks that the process has not touched.
struct Grant {
  static constexpr Kind kKind = Kind::grant;
  /// A job::Grant::Manager.
  uint64_t manager;
};

/// One of a program's large static arrays.
struct Array {
  static constexpr Kind kKind = Kind::array;
  uint64_t start;
  uint64_t end;
};

/// Memory that a Grant's process shares with its relatives.
struct SharedBlock {
  static constexpr Kind kKind = Kind::shared_block;
  /// These two are the same in the records of all who have it.
  uint64_t family;
  uint64_t name;
  uint64_t start;
  uint32_t bytes;
  /// What is reserved for it, and the part of that which this process has not written.
  uint16_t pages;
  uint16_t unwritten;
};

/// It is made when an agent has been attached completely.
struct Agent {
  static constexpr Kind kKind = Kind::agent;
  /// Its connection, its Control block, its lifeline, its fork latch and its pidfd.
  Descriptors<5> descriptors;
  int32_t thread;
};

/// A file that is paged or left with the kernel. Its tail is its name.
struct File {
  static constexpr Kind kKind = Kind::file;
  /// Of the file, and of its seal. A file that is left has none.
  Descriptors<2> descriptors;
  /// Of an index: its file system shows every writer.
  bool has_true_ctime;
  uint32_t sealer;
  uint64_t device;
  uint64_t inode;
  uint64_t bytes;
  int64_t ctime_ns;
  int64_t mtime_ns;
  /// The name of its pages in the cluster.
  std::array<std::byte, 32> fingerprint;
  /// What they are checked against, even if the seal has gone. Zeros if it never had one.
  std::array<std::byte, 32> sealed_fingerprint;
};

/// Its tail is the name of its content.
struct Image {
  static constexpr Kind kKind = Kind::image;
  /// Of each part: the writable one, the one for jobs, and the guards.
  Descriptors<24> descriptors;
  uint64_t bytes;
  uint32_t user;
};

/// A process's mapping that the kernel serves. It has a File if memory is set aside for it, and
/// belongs to the Space.
struct LeftMapping {
  static constexpr Kind kKind = Kind::left_mapping;
  uint64_t start;
  uint64_t end;
  Id file;
};

struct Scratch {
  static constexpr Kind kKind = Kind::scratch;
  Descriptors<1> descriptors;
};

/// Neighbouring slots, some of which may not be on the disk yet.
struct StagedPages {
  static constexpr Kind kKind = Kind::staged_pages;
  uint32_t first_slot;
  /// For those, one more than the number of a page in the file of frames. For the others, 0.
  std::array<uint32_t, 128> frames;
};

/// Its tail is the key of the patches' hashes.
struct Patches {
  static constexpr Kind kKind = Kind::patches;
  uint64_t unused;
};

/// A frame of patches. Each cell starts with its slot, or with all bits set if it is unused.
struct Shelf {
  static constexpr Kind kKind = Kind::shelf;
  uint32_t frame;
  uint32_t cell_bytes;
};

/// A stretch of an array of numbers. Those that no record has are 0.
template <Kind kOfKind>
struct Numbers {
  static constexpr Kind kKind = kOfKind;
  static constexpr uint32_t kCount = 1024;
  uint32_t first;
  std::array<uint32_t, kCount> numbers;
};

/// The lent copies of a scratch or of an unsealed file.
struct Set {
  static constexpr Kind kKind = Kind::set;
  Wide id;
};

/// A Set's place in the queue for lent memory.
struct Turn {
  static constexpr Kind kKind = Kind::turn;
  uint64_t rank;
};

struct Lender {
  static constexpr Kind kKind = Kind::lender;
  uint32_t number;
  uint32_t host;
  uint64_t port;
  Wide boot;
};

struct LentBlock {
  static constexpr Kind kKind = Kind::lent_block;
  static constexpr uint32_t kPages = 1024;
  /// From the top: its Lender's number, which is 0 for none, its generation, and its pushes.
  static constexpr unsigned kLenderBits = 14;
  static constexpr unsigned kGenerationBits = 6;
  static constexpr unsigned kPushBits = 12;

  uint64_t era;
  uint32_t first;
  std::array<uint32_t, kPages> copies;
};

}  // namespace pagelend::kept
