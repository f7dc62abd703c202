#include "cache/eviction.h"

#include "base/index_queues.h"
#include "cache/eviction_learned.h"

namespace ff {
namespace {

class UnprotectedLru final : public Eviction {
 public:
  explicit UnprotectedLru(std::size_t capacity) : capacity_(capacity), queue_(capacity) {}

  void admit(Frame frame, BlockKey /*key*/, Origin /*origin*/) override { queue_.push(0, frame); }
  void touch(Frame frame) override { queue_.push(0, frame); }
  void remove(Frame frame) override { queue_.erase(frame); }
  Frame evict(Origin /*incoming*/) override { return queue_.pop(0); }
  [[nodiscard]] std::size_t probation_blocks() const override { return capacity_; }

 private:
  std::size_t capacity_;
  IndexQueues<1> queue_;
};

}  // namespace

std::unique_ptr<Eviction> make_eviction(std::size_t capacity, bool protect) {
  if (protect) return std::make_unique<LearnedEviction>(capacity);
  return std::make_unique<UnprotectedLru>(capacity);
}

}  // namespace ff
