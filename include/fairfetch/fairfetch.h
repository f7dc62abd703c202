/* The fairfetch client library: read and write 4 KB blocks that live on memory servers.
 *
 * Every call is thread-safe, except that a handle must not be in use while it is closed. Handles
 * give FF_INVALID in a forked child, which holds nothing of their job, unless it calls ff_inherit.
 * Calls may come from atexit handlers and from any destructor, and none is a cancellation point.
 *
 * Handles outlive a restart of the agent, and rights are checked anew. A call waits for the next
 * agent until its deadline, and then gives FF_UNAVAILABLE; with the default timeout, at once if
 * another has just done so. A write that was under way in a crash gives FF_WRITE_UNKNOWN.
 *
 * Cached blocks of sealed regions can be read for the first 4 s that a crashed agent is away, and
 * never after 5 s, since they may have been revoked. Following a new agent takes about 120 MiB of
 * spare addresses and 2% of the cache's size, and calls give FF_UNAVAILABLE until there are some.
 *
 * A call that runs out of memory gives FF_LIMIT, and has no effect. If it had already sent a write,
 * it gives FF_WRITE_UNKNOWN instead, and after a change to the catalog FF_UNAVAILABLE.
 *
 * Standard streams that are closed stay unusable, and no descriptor gets their numbers after an
 * attach: use dup2 to open one again.
 *
 * Every call has a deadline. Time in which the thread was stopped, or did not poll, doesn't count
 * against an operation that no agent had yet. A call that needs a controller and fails with
 * FF_UNAVAILABLE may have taken effect: open the name to find out. */
#ifndef FAIRFETCH_FAIRFETCH_H
#define FAIRFETCH_FAIRFETCH_H

/* NOLINTBEGIN(modernize-*): this header is C. */
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define FF_API __attribute__((visibility("default")))
#define FF_BLOCK_SIZE 4096
/* Asynchronous operations that one thread may have outstanding on one job. */
#define FF_MAX_PENDING 64

typedef enum ff_status {
  FF_OK = 0,
  FF_PENDING = 1,        /* An asynchronous operation has not finished. */
  FF_INVALID = 2,        /* A malformed argument. */
  FF_NOT_FOUND = 3,      /* No such region, or it was deleted. */
  FF_EXISTS = 4,         /* The name is taken. */
  FF_DENIED = 5,         /* A wrong credential, or no grant. */
  FF_OUT_OF_RANGE = 6,   /* Past the end of the region. */
  FF_READ_ONLY = 7,      /* The region is sealed, or granted for reading only. */
  FF_FULL = 8,           /* The cluster, the tenant's quota or the cache has no room. */
  FF_LIMIT = 9,          /* Past a stated limit. */
  FF_UNAVAILABLE = 10,   /* No agent or no controller answers. */
  FF_TIMEOUT = 11,       /* The deadline passed. Nothing was written. */
  FF_WRITE_UNKNOWN = 12, /* The write may take effect, at most once, or never. */
  FF_DATA_LOST = 13,     /* Every copy of the block is gone. */
  FF_CORRUPT = 14,       /* The block does not match its writer's checksum. */
  FF_INTERNAL = 15
} ff_status;

/* What went wrong in this thread's last failed call. Valid until its next call. */
FF_API const char* ff_last_error(void);

/* ---- Jobs: one cache and one set of predictors each ---- */

typedef struct ff_job ff_job;

typedef enum ff_prefetch {
  FF_PREFETCH_AUTO = 0,
  FF_PREFETCH_OFF = 1, /* No guesses. Hints still work. */
  FF_PREFETCH_READAHEAD = 2,
  FF_PREFETCH_LEAP = 3,
  FF_PREFETCH_LEAP64 = 4 /* Leap with its window capped at 64 blocks instead of 8. */
} ff_prefetch;

/* Zero or NULL selects a field's default. */
typedef struct ff_job_options {
  const char* directory;  /* Holds the agents' sockets. Default: $FAIRFETCH_DIR. */
  uint32_t node;          /* Which agent, where one host runs several. */
  const char* credential; /* Default: $FAIRFETCH_CREDENTIAL, else the file DIRECTORY/credential. */
  const char* name;       /* Shown to operators. */
  uint64_t cache_blocks;  /* Local blocks, prefetched ones included. Default: 16384. */
  ff_prefetch prefetch;
  /* The deadline of each operation. Default: 10 s. Calls that need a controller get 1 s at
   * least, and 30 s by default. */
  uint32_t timeout_ms;
} ff_job_options;

FF_API ff_status ff_attach(const ff_job_options* options, ff_job** job);
/* Closes the job's regions, and deletes its private and unpublished ones. If that takes more than
 * one timeout it returns, and the agent finishes later. */
FF_API void ff_detach(ff_job* job);

/* Worker processes on the job's node may join it, and then share its cache, its predictors and its
 * private regions. The job lasts while any process is attached, and each detaches for itself. A
 * private or unpublished region goes when the process that created it closes it or ends, and only
 * that process may write a region that is to be sealed. A job may have 5,120 threads in all. */

/* In a forked child, before any thread uses the job: makes it and its open regions work there. It
 * never waits, since the child joins at its first use. Pending tickets are not inherited. From now
 * on the child is one of the job's processes, and keeps its regions and their replaced versions. It
 * fails if the child has no descriptor free, and may if it has closed those that it was given. */
FF_API ff_status ff_inherit(ff_job* job);
/* Text for ff_join, which lasts as long as the handle. It holds no secret. */
FF_API const char* ff_job_token(const ff_job* job);
/* Needs the job's credential, which has the same default as in ff_job_options. If no process is
 * attached any more, it starts the job again with an empty cache. On a host that has another agent
 * in place of the job's, it starts a new job with the same options. */
FF_API ff_status ff_join(const char* token, const char* credential, ff_job** job);

/* A range of ff_gather is one read. Ranges that move by themselves count as the blocks that their
 * bytes would fill. */
typedef struct ff_job_stats {
  uint64_t reads;
  uint64_t writes;
  uint64_t demand_reads;      /* Reads that missed the cache, late prefetches included. */
  uint64_t fetched_blocks;    /* All blocks that crossed the network to this job. */
  uint64_t prefetched_blocks; /* Those of them that were asked for as prefetches. */
  uint64_t used_prefetches;
  uint64_t late_prefetches;    /* Used, but the reader had to wait. */
  uint64_t dropped_prefetches; /* Proposed or hinted, and never sent. */
  uint64_t predictor_ns;
  uint64_t predictor_bytes;
} ff_job_stats;

/* Counts every access of this process that had returned before the call. The first three counts
 * are this process's, and the rest the whole job's. */
FF_API ff_status ff_stats(ff_job* job, ff_job_stats* stats);

/* ---- Regions: named arrays of blocks, zero until written ----
 * A name is a path of up to 800 bytes, such as "sales/2020/part.parquet". A folder exists while any
 * name begins with it, and a name that ends with '/' keeps one that is empty.
 *
 * Another tenant's region is named "TENANT/NAME", and needs a grant. If the job's own tenant has a
 * folder TENANT, the name means that instead. So does any name that is given a leading '/'.
 *
 * A new name that would hide another gives FF_INVALID: a region below another region, a region with
 * a folder's name, or a folder TENANT while that tenant has granted anything to the job's.
 *
 * A node remembers the names that it has opened, so opening one again asks no controller. In
 * return, changing a name waits up to 2 s for a node that has opened it and is silent. A process
 * makes its calls on names one at a time, so use ff_open_many and the like in place of threads. */

typedef struct ff_region ff_region;

typedef enum ff_region_kind {
  FF_REGION_SHARED = 0, /* Read and written from any node. */
  FF_REGION_SEALED = 1, /* Loaded by its creator, published by ff_seal, then never written. */
  FF_REGION_PRIVATE = 2 /* Seen by this job alone, and gone with the process that made it. */
} ff_region_kind;

typedef struct ff_region_options {
  uint64_t size_bytes;
  ff_region_kind kind;
  /* Nonzero: stay hidden until ff_publish or ff_seal, which replaces any region of this name. */
  int replace;
  /* Nonzero: place every block's primary copy on `server`. */
  int pinned;
  uint32_t server;
} ff_region_options;

typedef struct ff_region_info {
  uint64_t size_bytes;
  uint64_t blocks;
  ff_region_kind kind;
  int writable;
} ff_region_info;

FF_API ff_status ff_create(ff_job* job, const char* name, const ff_region_options* options,
                           ff_region** region);
/* The same, but a shared region too stays hidden until ff_publish. Without `replace`, both calls
 * give FF_EXISTS if the name is taken. If `row_bytes` is from 1 to FF_BLOCK_SIZE, the region is
 * taken to end with such rows, after a header of any length. Its blocks are padded so that no row
 * spans two: see ff_block_bytes. Such a region can't be sealed. */
FF_API ff_status ff_create_hidden(ff_job* job, const char* name, const ff_region_options* options,
                                  size_t row_bytes, ff_region** region);
/* ff_create_hidden, for a region that needs the bandwidth of at least `min_servers` servers, or of
 * all if there are fewer. Any other takes one group of about 8, and more only for its size. */
FF_API ff_status ff_create_wide(ff_job* job, const char* name, const ff_region_options* options,
                                size_t row_bytes, uint32_t min_servers, ff_region** region);
FF_API ff_status ff_open(ff_job* job, const char* name, ff_region** region);
/* ff_open, for names that are opened often. It gives the same version. The tenant's own sealed
 * regions stay open, with their cached blocks, until they are unused for a minute, and opening one
 * again takes no round trip. Up to 2,048 stay, and count as the process's open regions. One that is
 * replaced takes room for a moment longer. Openings of one region may share its pin. */
FF_API ff_status ff_open_cached(ff_job* job, const char* name, ff_region** region);
/* Names one version of a region. Keep all 64 bits: `region list` shows only the lower 32. */
FF_API uint64_t ff_region_id(const ff_region* region);
/* With the id of a region that one of the job's processes has open, opens that very region, even
 * if it is private or has been replaced. `name` is only for messages and traces. */
FF_API ff_status ff_reopen(ff_job* job, uint64_t id, const char* name, ff_region** region);
/* Ends the loading of a sealed region, and lets others open it. Whoever has a sealed region open
 * when another replaces it keeps reading the old one, which takes its room until they close it.
 * It gives FF_INVALID while a write's ticket is outstanding, and FF_WRITE_UNKNOWN if a write did.
 */
FF_API ff_status ff_seal(ff_region* region);
/* Waits until all that the tenant has sealed is on the servers' disks, where it outlasts a loss of
 * power. It takes as long as they keep writing. FF_UNAVAILABLE or FF_TIMEOUT name the disk or
 * server that is in the way, and FF_DATA_LOST a region that was lost before it was written.
 * Regions are written in the order of their seals. A name that has been synced keeps a version on
 * disk, so a sealed region that replaces it is first synced, and that call can fail likewise. */
FF_API ff_status ff_sync(ff_job* job);
/* The same for one sealed region. */
FF_API ff_status ff_sync_region(ff_region* region);
/* Lets others open a shared region that was created with `replace`, or hidden. */
FF_API ff_status ff_publish(ff_region* region);
/* Lets a private region outlast its creator's handle: while any process has it open, or with
 * `to_end_of_job`, until the job's last process has left. It never shortens a region's life. */
FF_API ff_status ff_prolong(ff_region* region, int to_end_of_job);
/* Deletes the region and its replaced versions. Calls on any of them then give FF_NOT_FOUND. */
FF_API ff_status ff_delete(ff_job* job, const char* name);
/* The same, but whoever has a sealed version open keeps reading it, as after a replacement. A
 * grantee keeps it only under a grant on all regions. */
FF_API ff_status ff_unlink(ff_job* job, const char* name);
/* Gives one of the tenant's regions another name, in one step. Its handles go on working. A region
 * that has the new name is replaced as by ff_seal or ff_publish, or without `replace` gives
 * FF_EXISTS. Grants belong to names, so those on the old one end. */
FF_API ff_status ff_rename(ff_job* job, const char* from, const char* to, int replace);
/* Renames every region in one of the tenant's folders, however many, in one step. The folders are
 * spelled as in listings, with the last '/' or without. It gives FF_EXISTS if there is a folder
 * `to`, unless that is empty and `replace` is set. */
FF_API ff_status ff_rename_folder(ff_job* job, const char* from, const char* to, int replace);
/* Makes one of the tenant's regions at least this large, unless it has been sealed. The new bytes
 * are zero, but for any that a write of the whole last block has set. Every handle, on any node,
 * can use them at once: it asks for the size when it is given an offset past the end. */
FF_API ff_status ff_grow(ff_region* region, uint64_t size_bytes);
/* Makes the size that ff_describe gives include every ff_grow that has returned. */
FF_API ff_status ff_refresh(ff_region* region);
/* Others may write into a growth before its call returns. So if ff_refresh would leave a shared
 * region smaller than `needed_bytes`, this asks a controller, and nothing has been written beyond a
 * size that is still smaller. UINT64_MAX finds the end. */
FF_API ff_status ff_refresh_to(ff_region* region, uint64_t needed_bytes);
FF_API void ff_close(ff_region* region);
FF_API void ff_describe(const ff_region* region, ff_region_info* info);
/* How many of the region's bytes its first block holds, and each of the others: FF_BLOCK_SIZE,
 * unless it was made for rows, as tables are. The rest is padding, which sizes and byte offsets
 * leave out. */
FF_API size_t ff_first_block_bytes(const ff_region* region);
FF_API size_t ff_block_bytes(const ff_region* region);

typedef struct ff_region_entry {
  char name[256];
  uint64_t size_bytes;
  ff_region_kind kind;
} ff_region_entry;

/* The tenant's own regions that ff_open would find, in the order of their names' bytes. One that is
 * made or deleted during the call may or may not be listed. Free the array with ff_free_list. */
FF_API ff_status ff_list(ff_job* job, ff_region_entry** entries, size_t* count);
FF_API void ff_free_list(ff_region_entry* entries);

typedef struct ff_entry {
  const char* name; /* Whole, with no leading '/'. A folder's ends with '/'. */
  uint64_t id;      /* As from ff_region_id. */
  uint64_t size_bytes;
  ff_region_kind kind;
  int is_folder; /* If so, only its name is set. */
} ff_entry;

typedef struct ff_page {
  const ff_entry* entries;
  size_t count;
  int has_more;
} ff_page;

/* One page of the tenant's own names that begin with `prefix`, in the order of their bytes, all as
 * of one moment. `after` is NULL, or the last name of the page before. With `by_folder`, names that
 * have a '/' beyond the prefix are listed once, as their folder. Free it with ff_free_page. */
FF_API ff_status ff_list_page(ff_job* job, const char* prefix, const char* after, int by_folder,
                              ff_page** page);
FF_API void ff_free_page(ff_page* page);

/* These do for any number of regions what ff_open, ff_create_hidden, ff_seal or ff_publish, and
 * ff_delete do for one, and a hundred take about as long as one. Each region succeeds or fails by
 * itself. `statuses`, unless it is NULL, gets the outcome of each, and a region that has failed
 * gets a NULL handle. The call returns the first failure. All of `regions` are of one job. */
FF_API ff_status ff_open_many(ff_job* job, const char* const* names, size_t count,
                              ff_region** regions, ff_status* statuses);
FF_API ff_status ff_create_many(ff_job* job, const char* const* names,
                                const ff_region_options* options, size_t count, ff_region** regions,
                                ff_status* statuses);
FF_API ff_status ff_publish_many(ff_region* const* regions, size_t count, ff_status* statuses);
FF_API ff_status ff_delete_many(ff_job* job, const char* const* names, size_t count,
                                ff_status* statuses);

/* ---- Reads and writes: each block is a linearizable register ---- */

FF_API ff_status ff_read(ff_region* region, uint64_t block, void* out);
/* Returns once every server that keeps a copy of the block has it, and no cache can serve an older
 * one. At its deadline it gives FF_TIMEOUT if the block is sure to stay as it was, and else
 * FF_WRITE_UNKNOWN, which may come up to a lease later. Such a write may yet show, but never
 * replaces one that begins afterwards. */
FF_API ff_status ff_write(ff_region* region, uint64_t block, const void* data);

/* The buffer holds `count` blocks. They travel together, but are not one atomic operation. A block
 * that is written twice in a batch keeps the later value. After FF_TIMEOUT or FF_UNAVAILABLE none
 * was written. After another error any may have been, and after FF_WRITE_UNKNOWN any may yet be.
 * The whole call has one timeout, which starts again after each 256 blocks that cross the network.
 * So a large batch may take longer, as long as it moves. The same goes for ff_gather. */
FF_API ff_status ff_read_batch(ff_region* region, const uint64_t* blocks, size_t count, void* out);
FF_API ff_status ff_write_batch(ff_region* region, const uint64_t* blocks, size_t count,
                                const void* data);

/* Reads `count` ranges of `length` bytes, from the given byte offsets, into `out` back to back.
 * Ranges that are scattered and shorter than a block move and are cached by themselves. A range's
 * part of each block is read atomically. */
FF_API ff_status ff_gather(ff_region* region, const uint64_t* offsets, size_t count, size_t length,
                           void* out);

/* Writes such ranges from `data`, and leaves all other bytes alone. Where they overlap, the later
 * one wins. A range within a block is written atomically. One that spans blocks is written block by
 * block, so a reader may see only a part of it, and an error may leave only a part written. Errors
 * and the timeout are as for ff_write_batch. A lost block gives FF_DATA_LOST, and a damaged one
 * stays so, unless it is written whole. */
FF_API ff_status ff_scatter(ff_region* region, const uint64_t* offsets, size_t count, size_t length,
                            const void* data);

/* Little-endian. Integers wrap, and floats are rounded to even after each addition. */
typedef enum ff_element {
  FF_INT8 = 1,
  FF_UINT8 = 2,
  FF_INT16 = 3,
  FF_UINT16 = 4,
  FF_INT32 = 5,
  FF_UINT32 = 6,
  FF_INT64 = 7,
  FF_UINT64 = 8,
  FF_FLOAT16 = 9,
  FF_BFLOAT16 = 10,
  FF_FLOAT32 = 11,
  FF_FLOAT64 = 12
} ff_element;

/* Like ff_scatter, but adds to the elements that are there, in the order given. No add is lost to
 * another writer's, and none takes effect twice. So after an error, don't repeat the call unless it
 * says that nothing was written. An element that would lie in two blocks gives FF_INVALID, before
 * anything is written: offsets that are multiples of its size avoid that. */
FF_API ff_status ff_scatter_add(ff_region* region, const uint64_t* offsets, size_t count,
                                size_t length, const void* data, ff_element element);

/* Says that these blocks will be read soon, in this order. Hints may be dropped. Those that wait
 * are dropped once the job reads later ones, or hints more after 200 ms of reading none. Returns
 * FF_UNAVAILABLE once the agent has been gone for as long as a read would wait. */
FF_API ff_status ff_hint(ff_region* region, const uint64_t* blocks, size_t count);

/* The same for the ranges of a coming ff_gather. A job may have 262,144 of them waiting. */
FF_API ff_status ff_hint_ranges(ff_region* region, const uint64_t* offsets, size_t count,
                                size_t length);

/* Says once that `index` is an array of little-endian row numbers, of 4 or 8 bytes each, into
 * `target`, whose rows have up to 32 KiB. Whenever the job reads the index in order, the rows are
 * then fetched as if hinted. A job may have 16 such declarations. */
FF_API ff_status ff_declare_index(ff_region* index, size_t id_bytes, ff_region* target,
                                  size_t row_bytes);

/* Reads the whole region into the job's cache, and keeps it there for all of the job's processes
 * until each handle that pinned it is unpinned or closed. Reads of its rows and ranges then miss
 * only where it has been written since. Pins count within local_bytes, and give FF_FULL if together
 * they would take more than 15/16 of it. Pin a region again to keep what it has grown by. */
FF_API ff_status ff_pin(ff_region* region);
FF_API ff_status ff_unpin(ff_region* region);

/* For programs that keep blocks elsewhere too, as a pager does. ff_peek returns FF_OK and a copy
 * (unless `out` is NULL) if a read would hit, and FF_PENDING if not. It fetches nothing and counts
 * no access. ff_touch counts a read of a cached block, without copying it. Hints run only a
 * little ahead of the last hinted block that was read: ff_pass moves that place to a cached block,
 * and counts no read. They report the agent's end as ff_hint does, but for a peek that hits. */
FF_API ff_status ff_peek(ff_region* region, uint64_t block, void* out);
FF_API ff_status ff_touch(ff_region* region, uint64_t block);
FF_API ff_status ff_pass(ff_region* region, uint64_t block);

/* Labels this thread's next accesses as one cursor, which helps the predictors. */
FF_API void ff_set_stream(uint32_t stream);

/* ---- Asynchronous operations ----
 * A start returns FF_OK if it finished at once (a cache hit), or FF_PENDING and a ticket. The same
 * thread then calls ff_poll until it returns something else, or ff_wait. `out` must stay valid
 * until then. `data` is copied at once. A thread's tickets end with it: `out` is then left alone,
 * and a write may or may not take effect. */

typedef uint32_t ff_ticket;

FF_API ff_status ff_read_start(ff_region* region, uint64_t block, void* out, ff_ticket* ticket);
FF_API ff_status ff_write_start(ff_region* region, uint64_t block, const void* data,
                                ff_ticket* ticket);
FF_API ff_status ff_poll(ff_job* job, ff_ticket ticket);
FF_API ff_status ff_wait(ff_job* job, ff_ticket ticket);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*) */

#endif
