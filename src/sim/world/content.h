#pragma once

#include <optional>
#include <vector>

#include "core/base/types.h"

namespace pagelend::sim {

/// Stands for all the bytes of a page, so that a model of memory or disk keeps 8 bytes a page.
using Content = uint64_t;

/// The page's size is a multiple of 8 bytes, and at least 16.
void fill_page(MutableBytes page, Content content);
std::vector<std::byte> make_page(Content content, size_t page_bytes);

/// What `fill_page` was given, or nothing if the bytes did not come from it whole.
std::optional<Content> content_of(Bytes page);

uint64_t hash_bytes(uint64_t seed, Bytes bytes);

}  // namespace pagelend::sim
