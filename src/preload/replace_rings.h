// io_uring can give any advice about pages, and no seccomp filter sees that. So the fence refuses
// to set up a ring, and this library sets up one that takes every operation but IORING_OP_MADVISE.
#pragma once

struct io_uring_params;

namespace ff::paging {

// As the system call io_uring_setup.
long set_up_ring(unsigned entries, io_uring_params* layout) noexcept;

}  // namespace ff::paging
