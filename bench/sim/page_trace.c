// A Valgrind tool that records which 8 KB pages a program uses. record_traces.sh builds and runs
// it.
//
// The file holds 32-bit records, each a page number above two bits of kind. A page is recorded at
// its first read and first write in each window, and a window ends after kWindowPages pages.

#include <pub_tool_basics.h>
#include <pub_tool_libcbase.h>
#include <pub_tool_libcfile.h>
#include <pub_tool_libcprint.h>
#include <pub_tool_libcproc.h>
#include <pub_tool_machine.h>
#include <pub_tool_options.h>
#include <pub_tool_tooliface.h>
#include <pub_tool_vki.h>
#include <pub_tool_vkiscnums.h>

enum Kind { kRead, kWrite, kFree, kTick };
enum {
  kPageShift = 13,
  kPages = 1 << 24,  // Valgrind keeps its client below 128 GB.
  kWindowPages = 1024,
  kAccessesInTick = 1 << 20,
  kBufferRecords = 1 << 16,
  kMadvDontNeed = 4,
};

static UInt last_seen[kPages];  // The window's number, plus one once written. Zero if unused.
static UInt window = 2;
static UInt pages_in_window;
static ULong accesses;
static UInt records[kBufferRecords];
static UInt buffered;
static Int file = -1;

static void flush(void) {
  if (file < 0) {
    const HChar* path = VG_(expand_file_name)("PAGE_TRACE", "%q{PAGE_TRACE}.%p");
    file = VG_(fd_open)(path, VKI_O_CREAT | VKI_O_WRONLY | VKI_O_TRUNC, 0644);
  }
  VG_(write)(file, records, (Int)(buffered * sizeof *records));
  buffered = 0;
}

static void record(UWord page, enum Kind kind) {
  records[buffered++] = (UInt)(page << 2) | kind;
  if (buffered == kBufferRecords) flush();
}

static VG_REGPARM(2) void use(Addr address, UWord kind) {
  const UWord page = (address >> kPageShift) % kPages;
  if (++accesses % kAccessesInTick == 0) record(0, kTick);
  if (last_seen[page] >= window + kind) return;
  if (last_seen[page] < window && ++pages_in_window == kWindowPages) {
    pages_in_window = 0;
    window += 2;
  }
  last_seen[page] = window + (UInt)kind;
  record(page, (enum Kind)kind);
}

// NOLINTBEGIN(misc-unused-parameters): Valgrind sets these signatures.
static void kernel_wrote(CorePart part, ThreadId thread, Addr start, SizeT bytes) {
  for (Addr at = start; at < start + bytes; at += 1 << (kPageShift - 1)) use(at, kWrite);
}

static void freed(Addr start, SizeT bytes) {
  for (UWord page = (start + (1 << kPageShift) - 1) >> kPageShift;
       page < (start + bytes) >> kPageShift && page < kPages; ++page) {
    if (last_seen[page] != 0) record(page, kFree);
    last_seen[page] = 0;
  }
}

static void before_call(ThreadId thread, UInt number, UWord* arguments, UInt count) {
  if (number == __NR_madvise && arguments[2] == kMadvDontNeed) freed(arguments[0], arguments[1]);
}

static void after_call(ThreadId thread, UInt number, UWord* arguments, UInt count, SysRes result) {}

static void forked(ThreadId thread) {
  file = -1;
  buffered = 0;
}

static void add_call(IRSB* block, IRExpr* address, enum Kind kind) {
  IRDirty* call = unsafeIRDirty_0_N(2, "use", VG_(fnptr_to_fnentry)(use),
                                    mkIRExprVec_2(address, mkIRExpr_HWord(kind)));
  addStmtToIRSB(block, IRStmt_Dirty(call));
}

static IRSB* instrument(VgCallbackClosure* closure, IRSB* in, const VexGuestLayout* layout,
                        const VexGuestExtents* extents, const VexArchInfo* arch, IRType guest_word,
                        IRType host_word) {
  IRSB* out = deepCopyIRSBExceptStmts(in);
  for (Int i = 0; i < in->stmts_used; ++i) {
    IRStmt* each = in->stmts[i];
    if (each->tag == Ist_Store) add_call(out, each->Ist.Store.addr, kWrite);
    if (each->tag == Ist_CAS) add_call(out, each->Ist.CAS.details->addr, kWrite);
    if (each->tag == Ist_WrTmp && each->Ist.WrTmp.data->tag == Iex_Load) {
      add_call(out, each->Ist.WrTmp.data->Iex.Load.addr, kRead);
    }
    addStmtToIRSB(out, each);
  }
  return out;
}

static void start(void) {}

static void finish(Int status) {
  freed(0, (SizeT)kPages << kPageShift);
  flush();
}
// NOLINTEND(misc-unused-parameters)

static void set_up(void) {
  VG_(details_name)("pagetrace");
  VG_(details_description)("records the pages that a program uses");
  VG_(details_copyright_author)("");
  VG_(details_bug_reports_to)("");
  VG_(basic_tool_funcs)(start, instrument, finish);
  VG_(needs_syscall_wrapper)(before_call, after_call);
  VG_(track_post_mem_write)(kernel_wrote);
  VG_(track_die_mem_munmap)(freed);
  VG_(track_die_mem_brk)(freed);
  VG_(atfork)(NULL, NULL, forked);
}

VG_DETERMINE_INTERFACE_VERSION(set_up)
