#pragma once

#include "core/owner/backing.h"

namespace pagelend {

/// A file whose pages are named by their content.
class SharedContent : public Backing {
 public:
  /// Whether every page that has been read as intact is known to be the content that the set's id
  /// names. Once it is false, what is read serves this node's job alone.
  virtual bool vouched() const = 0;
};

}  // namespace pagelend
