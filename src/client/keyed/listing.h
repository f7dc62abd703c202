// Visits a table's buckets, and so meets each key once, while others add keys and split buckets. A
// bucket's depth, as it was read, says which hashes it stood for, and which children stand for the
// rest.
#pragma once

#include <functional>

#include "client/keyed/task.h"

namespace ff::keyed {

class Listing : public Task {
 public:
  using Visit = std::function<void(const Bucket&)>;

  Listing(Layout& layout, Visit visit)
      : layout_(layout), visit_(std::move(visit)), waiting_{{0, layout.first_bucket()}} {}

  Accesses advance() override;
  // Of the bucket that is being visited.
  [[nodiscard]] Place place() const { return place_; }

 private:
  enum class Next : std::uint8_t { kSpace, kDirectory, kBuckets };
  struct Found {
    std::uint32_t number = 0;
    Place place = 0;  // Or 0 if the directory has it.
  };

  void take_buckets();

  Layout& layout_;
  const Visit visit_;
  Next next_ = Next::kSpace;
  std::vector<Found> waiting_;
  std::vector<Found> active_;
  Place place_ = 0;
  Space space_;
  std::vector<Place> places_;
  std::vector<Bucket> buckets_;
};

}  // namespace ff::keyed
