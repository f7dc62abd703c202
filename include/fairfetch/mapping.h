/* Far memory behind a pointer. Pages are fetched when they are touched, or ahead of that, and
 * evicted to keep within a cap. A mapping is a job of its own, with up to five threads.
 *
 * If a page can't be fetched or stored, the process prints why and ends with SIGBUS. A forked child
 * doesn't inherit a mapping, and gets SIGSEGV there. A system call that meets an evicted or
 * untouched page fails with EFAULT, unless the user has the privilege of docs/guide/paging.md.
 * Don't move a mapping with mremap, or replace a sealed one's pages: a process's first mapping
 * installs a seccomp filter that refuses those calls, vmsplice, and the others that `fairfetch run
 * --help` lists. Without CAP_SYS_ADMIN that sets no_new_privs, so sudo gains no rights in the
 * program's later children. Don't advise a mapping through io_uring, which no filter sees.
 *
 * The loss of one server, or the agent's restart, only delays a fault. If the process lacks the
 * addresses or about ten descriptors to follow a new agent, it waits for the job's timeout.
 *
 * Pages of a private mapping stay local while they are locked, read-only or executable, and so does
 * a sealed page that the program makes writable and changes. mlockall doesn't lock a later mapping.
 * Lock the page of a robust or priority-inheritance mutex, since the kernel doesn't wait for it. */
#ifndef FAIRFETCH_MAPPING_H
#define FAIRFETCH_MAPPING_H

#include "fairfetch/fairfetch.h"

/* NOLINTBEGIN(modernize-*): this header is C. */
#ifdef __cplusplus
extern "C" {
#endif

#define FF_MIN_LOCAL_BYTES (2 << 20)

typedef struct ff_mapping ff_mapping;

/* In both calls, options->cache_blocks caps the mapping's local memory, buffers included. Its
 * page table and predictor take up to 0.6% of the data and 5% of the cap besides. */

/* Maps a sealed region read-only. A region that can still be written is refused with FF_INVALID,
 * because a mapped page can't check a lease. It may be just under 8 TiB at most. */
FF_API ff_status ff_map_sealed(const ff_job_options* options, const char* name,
                               ff_mapping** mapping);
/* Maps a new private region read-write. It starts as zeros, and is gone with the mapping.
 * It needs Linux 6.8, and gives FF_LIMIT on older kernels. */
FF_API ff_status ff_map_private(const ff_job_options* options, uint64_t size_bytes,
                                ff_mapping** mapping);
FF_API void ff_unmap(ff_mapping* mapping);

/* Aligned to a page. */
FF_API void* ff_mapping_data(const ff_mapping* mapping);
FF_API uint64_t ff_mapping_size(const ff_mapping* mapping);

typedef struct ff_mapping_stats {
  uint64_t faults;       /* Waits for a page that was in far memory. */
  uint64_t mapped_ahead; /* Prefetched pages that were mapped before they were touched. */
  uint64_t evicted_pages;
  uint64_t written_pages; /* Those of them that had changed. */
  uint64_t local_pages;   /* Mapped now. */
  ff_job_stats job;       /* Its used_prefetches is estimated from a random sample. */
} ff_mapping_stats;

FF_API ff_status ff_mapping_get_stats(ff_mapping* mapping, ff_mapping_stats* stats);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*) */

#endif
