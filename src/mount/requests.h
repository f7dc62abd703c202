// Answers the kernel's requests from a Tree.
#pragma once

#define FUSE_USE_VERSION 312
#include <fuse_lowlevel.h>

#include "mount/copies_ahead.h"
#include "mount/mapped_pages.h"

namespace ff::mount {

// The session's user data.
struct Served {
  Tree& tree;
  CopiesAhead& copies;
  MappedPages* pages = nullptr;
};

fuse_lowlevel_ops operations();

}  // namespace ff::mount
