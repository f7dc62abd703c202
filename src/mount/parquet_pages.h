// Parquet files are read through the kernel's page cache, and are kept nowhere else. Engines map
// them, or read them in small steps, and a request for each step would cost more than its bytes.
//
// The kernel reads nothing ahead, since it would run on into columns that no query wants. So it
// asks for one page, and the mount pushes the rest of that page's chunk before it answers.
#pragma once

#include <absl/functional/function_ref.h>

#include "mount/cache_loan.h"
#include "mount/chunk_cache.h"
#include "mount/open_file.h"

namespace ff::mount {

// Thread-safe.
class ParquetPages {
 public:
  // Each of these waits for the pages that the kernel is asking for.
  struct Kernel {
    std::function<void(const ChunkCache::Range& pages, Bytes bytes)> push;
    std::function<void(const ChunkCache::Range& pages)> drop;
  };
  using Answer = absl::FunctionRef<void(Bytes)>;

  // `spare_bytes` says how much room there is without a loan.
  ParquetPages(std::uint64_t local_bytes, std::function<std::uint64_t()> spare_bytes,
               CacheLoan::Lender lender, Kernel kernel);

  // For a read into the kernel's cache. It either answers or throws.
  void read(OpenFile& file, ChunkCache::Range asked, Answer answer);
  // Of any read that goes through the job's cache, which shares its room by these.
  void note_other_read(std::size_t bytes) { loan_.note_lenders_use(bytes); }
  void forget(std::uint64_t inode) { chunks_.remove_file(inode); }
  // Of any file. It waits for the pages that the kernel is asking for.
  void drop_all(std::uint64_t inode) {
    unless_stopped([&] { kernel_.drop({inode}); });
  }
  // While reads are still answered. Nothing waits for a page afterwards.
  void stop();

 private:
  void shrink(std::uint64_t lent_bytes);
  void unless_stopped(absl::FunctionRef<void()> call);

  const std::function<std::uint64_t()> spare_bytes_;
  const Kernel kernel_;
  ChunkCache chunks_;
  std::atomic<bool> has_stopped_ = false;
  std::atomic<int> calls_ = 0;  // Of the kernel, under way.
  CacheLoan loan_;
};

}  // namespace ff::mount
