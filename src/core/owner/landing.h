#pragma once

#include "core/base/cipher.h"
#include "core/owner/line_landing.h"

namespace pagelend {

/// Lets other threads check and decrypt fetched pages as they arrive. A reply whose pages have all
/// landed is delivered without its payload. Nothing is used before its reply has been delivered.
class Landing {
 public:
  virtual ~Landing() = default;

  /// A request is about to leave. Its page may land from now on, or never.
  virtual void expect(Ticket ticket, PageCipher& cipher, const PageName& name) = 0;
  /// The page, if it has passed its check. It lasts until `forget`.
  virtual Bytes landed(Ticket ticket) = 0;
  /// Ignores a ticket that is not expected.
  virtual void forget(Ticket ticket) = 0;
  /// Returns once no thread uses the cipher of a forgotten ticket.
  virtual void settle() = 0;

  /// A request for this many lines is about to leave. True if `lines` should expect its answer.
  virtual bool takes_lines(size_t /*count*/) { return false; }
  LineLanding lines;
};

}  // namespace pagelend
