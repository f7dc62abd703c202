#include "fairfetch/fairfetch.hpp"

#include <numeric>
#include <vector>

#include "store.h"

namespace ff::rows {
namespace {

constexpr const char* kName = "rows";

class JobReader final : public Reader {
 public:
  JobReader(std::size_t row_bytes, std::shared_ptr<fairfetch::Job> job)
      : row_bytes_(row_bytes), job_(std::move(job)), region_(job_->open(kName)) {}

  void read(Ids ids, std::byte* out) override {
    region_.gather(offsets_of(ids), row_bytes_, {out, ids.size() * row_bytes_});
  }
  void hint(Ids ids) override { region_.hint(offsets_of(ids), row_bytes_); }

 private:
  Ids offsets_of(Ids ids) {
    offsets_.resize(ids.size());
    for (std::size_t i = 0; i < ids.size(); ++i) offsets_[i] = ids[i] * row_bytes_;
    return offsets_;
  }

  std::size_t row_bytes_;
  std::shared_ptr<fairfetch::Job> job_;
  fairfetch::Region region_;
  std::vector<std::uint64_t> offsets_;
};

class Cluster final : public Store {
 public:
  explicit Cluster(const Shape& shape) : row_bytes_(shape.row_bytes), daemons_(shape.daemons) {
    const fairfetch::Region region =
        loader_.create(kName, {.size_bytes = shape.rows * row_bytes_,
                               .kind = shape.is_shared ? FF_REGION_SHARED : FF_REGION_SEALED,
                               .replace = 1});
    // So many rows fill whole blocks.
    std::vector<std::byte> data(kBlockBytes * row_bytes_);
    for (std::uint64_t first = 0; first < shape.rows; first += kBlockBytes) {
      for (std::size_t i = 0; i < kBlockBytes; ++i) shape.fill(first + i, &data[i * row_bytes_]);
      const std::uint64_t start = first / kBlockBytes * row_bytes_;
      std::vector<std::uint64_t> blocks(std::min(row_bytes_, region.info().blocks - start));
      std::iota(blocks.begin(), blocks.end(), start);
      region.write(blocks, std::span(data).first(blocks.size() * kBlockBytes));
    }
    shape.is_shared ? region.publish() : region.seal();
  }
  ~Cluster() override { ff_delete(loader_.get(), kName); }
  Cluster(const Cluster&) = delete;
  Cluster& operator=(const Cluster&) = delete;

  std::unique_ptr<Reader> open(std::size_t cache_bytes) override {
    auto job = job_.lock();
    const ff_job_options options{.cache_blocks = cache_bytes / kBlockBytes};
    if (!job) job_ = job = std::make_shared<fairfetch::Job>(options);
    return std::make_unique<JobReader>(row_bytes_, job);
  }
  [[nodiscard]] std::vector<pid_t> processes() const override { return daemons_; }

 private:
  std::size_t row_bytes_;
  std::vector<pid_t> daemons_;
  std::weak_ptr<fairfetch::Job> job_;
  fairfetch::Job loader_{{.cache_blocks = 256}};
};

}  // namespace

std::unique_ptr<Store> make_fairfetch(const Shape& shape) {
  return std::make_unique<Cluster>(shape);
}

}  // namespace ff::rows
