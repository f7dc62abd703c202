// Owning C++ handles over the C ABI. fairfetch.h states each call's contract. Failures throw.
#pragma once

#if __cplusplus < 202002L
#error "fairfetch.hpp needs -std=c++20. Older C++ can use fairfetch.h."
#endif

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <stdexcept>
#include <string>
#include <vector>

#include "fairfetch/fairfetch.h"

namespace fairfetch {

inline constexpr std::size_t kBlockSize = FF_BLOCK_SIZE;

class FF_API Error : public std::runtime_error {
 public:
  Error(ff_status status, const std::string& message)
      : std::runtime_error(message), status_(status) {}
  [[nodiscard]] ff_status status() const { return status_; }

 private:
  ff_status status_;
};

inline void check(ff_status status) {
  if (status == FF_OK) return;
  try {
    throw Error(status, ff_last_error());
  } catch (const std::bad_alloc&) {
    throw Error(status, {});  // The status may say that a write can still take effect.
  }
}

// An open region. It keeps its job attached.
class Region {
 public:
  using Blocks = std::span<const std::uint64_t>;

  Region(std::shared_ptr<ff_job> job, ff_region* region)
      : region_(region, Closer{std::move(job)}) {}

  [[nodiscard]] ff_region_info info() const {
    ff_region_info result;
    ff_describe(get(), &result);
    return result;
  }
  [[nodiscard]] std::size_t first_block_bytes() const { return ff_first_block_bytes(get()); }
  [[nodiscard]] std::size_t block_bytes() const { return ff_block_bytes(get()); }
  [[nodiscard]] std::uint64_t id() const { return ff_region_id(get()); }
  void read(std::uint64_t block, std::span<std::byte> out) const {
    check(ff_read(get(), block, sized(out, kBlockSize)));
  }
  void write(std::uint64_t block, std::span<const std::byte> data) const {
    check(ff_write(get(), block, sized(data, kBlockSize)));
  }
  void read(Blocks blocks, std::span<std::byte> out) const {
    check(
        ff_read_batch(get(), blocks.data(), blocks.size(), sized(out, blocks.size() * kBlockSize)));
  }
  void write(Blocks blocks, std::span<const std::byte> data) const {
    check(ff_write_batch(get(), blocks.data(), blocks.size(),
                         sized(data, blocks.size() * kBlockSize)));
  }
  void gather(std::span<const std::uint64_t> offsets, std::size_t length,
              std::span<std::byte> out) const {
    check(ff_gather(get(), offsets.data(), offsets.size(), length,
                    sized(out, offsets.size() * length)));
  }
  void scatter(std::span<const std::uint64_t> offsets, std::size_t length,
               std::span<const std::byte> data) const {
    check(ff_scatter(get(), offsets.data(), offsets.size(), length,
                     sized(data, offsets.size() * length)));
  }
  void scatter_add(std::span<const std::uint64_t> offsets, std::size_t length,
                   std::span<const std::byte> data, ff_element element) const {
    check(ff_scatter_add(get(), offsets.data(), offsets.size(), length,
                         sized(data, offsets.size() * length), element));
  }
  void hint(Blocks blocks) const { check(ff_hint(get(), blocks.data(), blocks.size())); }
  void hint(std::span<const std::uint64_t> offsets, std::size_t length) const {
    check(ff_hint_ranges(get(), offsets.data(), offsets.size(), length));
  }
  void declare_index(std::size_t id_bytes, const Region& target, std::size_t row_bytes) const {
    check(ff_declare_index(get(), id_bytes, target.get(), row_bytes));
  }
  void pin() const { check(ff_pin(get())); }
  void unpin() const { check(ff_unpin(get())); }
  void seal() const { check(ff_seal(get())); }
  void sync() const { check(ff_sync_region(get())); }
  void publish() const { check(ff_publish(get())); }
  void grow(std::uint64_t size_bytes) const { check(ff_grow(get(), size_bytes)); }
  void refresh() const { check(ff_refresh(get())); }
  void refresh_to(std::uint64_t needed_bytes) const { check(ff_refresh_to(get(), needed_bytes)); }
  [[nodiscard]] ff_region* get() const { return region_.get(); }

 private:
  struct Closer {
    std::shared_ptr<ff_job> job;
    void operator()(ff_region* region) const { ff_close(region); }
  };

  template <typename Byte>
  static Byte* sized(std::span<Byte> buffer, std::size_t size) {
    if (buffer.size() != size) {
      throw Error(FF_INVALID, "the buffer holds " + std::to_string(buffer.size()) + " bytes, not " +
                                  std::to_string(size));
    }
    return buffer.data();
  }

  std::unique_ptr<ff_region, Closer> region_;
};

class Job {
 public:
  explicit Job(const ff_job_options& options = {}) {
    ff_job* job = nullptr;
    check(ff_attach(&options, &job));
    job_.reset(job, ff_detach);
  }
  static Job join(const std::string& token, const char* credential = nullptr) {
    ff_job* job = nullptr;
    check(ff_join(token.c_str(), credential, &job));
    return Job(*job);
  }
  [[nodiscard]] std::string token() const { return ff_job_token(get()); }
  void inherit() const { check(ff_inherit(get())); }

  [[nodiscard]] Region create(const std::string& name, const ff_region_options& options) const {
    ff_region* region = nullptr;
    check(ff_create(get(), name.c_str(), &options, &region));
    return {job_, region};
  }
  [[nodiscard]] Region create_hidden(const std::string& name, const ff_region_options& options,
                                     std::size_t row_bytes, std::uint32_t min_servers = 0) const {
    ff_region* region = nullptr;
    check(ff_create_wide(get(), name.c_str(), &options, row_bytes, min_servers, &region));
    return {job_, region};
  }
  [[nodiscard]] Region open(const std::string& name) const {
    ff_region* region = nullptr;
    check(ff_open(get(), name.c_str(), &region));
    return {job_, region};
  }
  [[nodiscard]] Region reopen(std::uint64_t id, const std::string& name) const {
    ff_region* region = nullptr;
    check(ff_reopen(get(), id, name.c_str(), &region));
    return {job_, region};
  }
  void remove(const std::string& name) const { check(ff_delete(get(), name.c_str())); }
  void rename(const std::string& from, const std::string& to, bool replace = false) const {
    check(ff_rename(get(), from.c_str(), to.c_str(), replace ? 1 : 0));
  }
  void rename_folder(const std::string& from, const std::string& to, bool replace = false) const {
    check(ff_rename_folder(get(), from.c_str(), to.c_str(), replace ? 1 : 0));
  }
  void sync() const { check(ff_sync(get())); }
  // Calls visit(const ff_entry&) for the entries of every page: see ff_list_page.
  template <typename Visit>
  void list(const std::string& prefix, bool by_folder, Visit visit) const {
    for (std::string after;;) {
      ff_page* page = nullptr;
      check(ff_list_page(get(), prefix.c_str(), after.c_str(), by_folder ? 1 : 0, &page));
      const std::unique_ptr<ff_page, void (*)(ff_page*)> owner(page, ff_free_page);
      for (const ff_entry& entry : std::span(page->entries, page->count)) visit(entry);
      if (page->has_more == 0) return;
      after = page->entries[page->count - 1].name;
    }
  }
  [[nodiscard]] std::vector<ff_region_entry> regions() const {
    ff_region_entry* entries = nullptr;
    std::size_t count = 0;
    check(ff_list(get(), &entries, &count));
    const std::unique_ptr<ff_region_entry, void (*)(ff_region_entry*)> owner(entries, ff_free_list);
    return {entries, entries + count};
  }
  [[nodiscard]] ff_job_stats stats() const {
    ff_job_stats result;
    check(ff_stats(get(), &result));
    return result;
  }
  [[nodiscard]] ff_job* get() const { return job_.get(); }

 private:
  explicit Job(ff_job& job) : job_(&job, ff_detach) {}

  std::shared_ptr<ff_job> job_;
};

}  // namespace fairfetch
