// Keeps the vectors that agents have sent ahead of their steps. See protocol/bag_gradients.h.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "protocol/machine.h"

namespace ff {

// A patch's numbers of vectors.
struct VectorList {
  Bytes bytes;

  [[nodiscard]] std::size_t size() const { return bytes.size() / sizeof(VectorNumber); }
  std::size_t operator[](std::size_t at) const {
    return read_head<VectorNumber>(bytes.subspan(at * sizeof(VectorNumber)));
  }
  [[nodiscard]] bool lies_in(std::size_t all_bytes, std::size_t vector_bytes) const {
    bool fits =
        !bytes.empty() && bytes.size() % sizeof(VectorNumber) == 0 && size() <= kMostRowVectors;
    for (std::size_t at = 0; fits && at < size(); ++at) {
      fits = ((*this)[at] + 1) * vector_bytes <= all_bytes;
    }
    return fits;
  }
};

// One batch's vectors, back to back.
struct VectorBuffer {
  explicit VectorBuffer(std::size_t all_bytes, std::uint64_t number = 0)
      : serial(number), size(all_bytes) {}

  [[nodiscard]] Bytes at(std::size_t number, std::size_t vector_bytes) const {
    return {&bytes[number * vector_bytes], vector_bytes};
  }

  std::uint64_t serial;  // At a primary, it tells the batch from all others.
  std::size_t size;
  std::unique_ptr<std::byte[]> bytes =                    // NOLINT(modernize-avoid-c-arrays)
      std::make_unique_for_overwrite<std::byte[]>(size);  // NOLINT(modernize-avoid-c-arrays)
};

// Which of a batch's vectors one backup has been sent. See forwarded_steps.h.
class ForwardedVectors {
 public:
  struct Form {
    bool are_gradients = false;
    std::size_t bytes = 0;  // Of the block's patches, with the vectors that must go with them.
  };

  // For a block whose lists lie in the batch. It appends those vectors, which then count as sent.
  Form choose(Bytes lists, const StepTerms& terms, std::size_t all_vector_bytes,
              std::vector<VectorNumber>& new_vectors);

 private:
  // How many blocks have gone as their outcome for want of each vector. The top bit: it is sent.
  std::vector<std::uint8_t> wants_;
};

class BagVectors {
 public:
  // They never change, so any thread may read them.
  using Shared = std::shared_ptr<const VectorBuffer>;

  // For one write.
  struct Use {
    std::optional<Reason> refusal;
    Shared vectors;
    std::size_t row_bytes = 0;        // What its patches would come to with each row's gradient.
    std::size_t forwarded_bytes = 0;  // About what its backups will be sent, but for debts.
  };

  void take(LinkId link, const BagGradients& gradients, Nanos now);
  // The write has a sound stepping, and the patches have their heads.
  Use use(LinkId link, const Write& write, Bytes patches, const ClusterMap& map, Nanos now);
  void forget_unused_since(Nanos time);
  [[nodiscard]] bool empty() const { return kept_.empty(); }

 private:
  struct Kept {
    std::uint32_t id = 0;
    Nanos used_at = 0;
    Shared vectors;                                             // Null if they came damaged.
    absl::flat_hash_map<ServerId, ForwardedVectors> forwarded;  // Once its writes so far have gone.
  };

  // False if writes that wait hold so many of the tenant's that there is none.
  bool make_room(TenantId tenant, std::size_t bytes);

  absl::btree_map<std::pair<TenantId, LinkId>, Kept> kept_;
  // Of all that are alive, kept or not. Any thread may be the last to let some go.
  absl::btree_map<TenantId, std::shared_ptr<std::atomic<std::size_t>>> tenant_bytes_;
  std::uint64_t last_serial_ = 0;
  std::vector<VectorNumber> new_vectors_;  // Scratch space.
};

}  // namespace ff
