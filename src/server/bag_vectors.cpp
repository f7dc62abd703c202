#include "server/bag_vectors.h"

#include "server/patching.h"

namespace ff {
namespace {

// For all of a tenant's nodes together.
constexpr std::size_t kMostKeptBytes = std::size_t{64} << 20;

constexpr std::uint8_t kSent = 0x80;
constexpr std::uint8_t kMostWants = 3;

}  // namespace

// A vector that goes along costs about what the row's outcome would, and its later rows almost
// nothing. Where it costs more, each row that has wanted it halves its price.
ForwardedVectors::Form ForwardedVectors::choose(Bytes lists, const StepTerms& terms,
                                                std::size_t all_vector_bytes,
                                                std::vector<VectorNumber>& new_vectors) {
  const std::size_t vector_bytes = terms.input_bytes();
  // Nothing makes a program use all of a batch's vectors with one width.
  wants_.resize(std::max(wants_.size(), all_vector_bytes / vector_bytes));
  const std::size_t first = new_vectors.size();
  std::size_t rows = 0;
  std::size_t price = lists.size();
  BlockPatches{{}, lists}.for_each([&](const PatchHead& /*patch*/, Bytes bytes) {
    ++rows;
    const VectorList list{bytes};
    for (std::size_t at = 0; at < list.size(); ++at) {
      const std::size_t number = list[at];
      if (wants_[number] >= kSent) continue;
      price += vector_bytes >> wants_[number];
      wants_[number] |= kSent;
      new_vectors.push_back(static_cast<VectorNumber>(number));
    }
  });
  const std::size_t outcome_bytes =
      rows * (2 * sizeof(PatchHead) + terms.row_bytes() + terms.state_bytes());
  if (price <= outcome_bytes) {
    const std::size_t count = new_vectors.size() - first;
    return {true, lists.size() + count * (sizeof(VectorNumber) + vector_bytes)};
  }
  for (const VectorNumber number : std::span(new_vectors).subspan(first)) {
    wants_[number] = std::min<std::uint8_t>(wants_[number] - kSent + 1, kMostWants);
  }
  new_vectors.resize(first);
  return {false, outcome_bytes};
}

void BagVectors::take(LinkId link, const BagGradients& gradients, Nanos now) {
  kept_.erase({gradients.tenant, link});
  const Bytes all = gradients.vectors;
  Kept kept{.id = gradients.id, .used_at = now};
  if (all.size() >= sizeof(std::uint32_t) && all.size() <= kMostBagBatchBytes) {
    const Bytes vectors = all.first(all.size() - sizeof(std::uint32_t));
    auto& bytes = tenant_bytes_[gradients.tenant];
    if (!bytes) bytes = std::make_shared<std::atomic<std::size_t>>();
    if (!make_room(gradients.tenant, vectors.size())) return;
    *bytes += vectors.size();
    const auto let_go = [bytes](const VectorBuffer* buffer) {
      *bytes -= buffer->size;
      delete buffer;
    };
    kept.vectors = {new VectorBuffer(vectors.size(), ++last_serial_), let_go};
    std::byte* const copy = kept.vectors->bytes.get();
    std::memcpy(copy, vectors.data(), vectors.size());
    if (vectors_checksum({copy, vectors.size()}) !=
        read_head<std::uint32_t>(all.subspan(vectors.size()))) {
      kept.vectors = nullptr;
    }
  }
  kept_[{gradients.tenant, link}] = std::move(kept);
}

bool BagVectors::make_room(TenantId tenant, std::size_t bytes) {
  while (*tenant_bytes_.at(tenant) + bytes > kMostKeptBytes) {
    const auto first = kept_.lower_bound({tenant, 0});
    const auto end = kept_.upper_bound({tenant, std::numeric_limits<LinkId>::max()});
    if (first == end) return false;
    kept_.erase(std::min_element(first, end, [](const auto& left, const auto& right) {
      return left.second.used_at < right.second.used_at;
    }));
  }
  return true;
}

void BagVectors::forget_unused_since(Nanos time) {
  absl::erase_if(kept_, [&](const auto& each) { return each.second.used_at < time; });
}

BagVectors::Use BagVectors::use(LinkId link, const Write& write, Bytes patches,
                                const ClusterMap& map, Nanos now) {
  const Stepping& stepping = write.stepping.front();
  if (stepping.terms.sets_state != 0) return {Reason::kInvalid};
  const auto found = kept_.find({write.tenant, link});
  if (found == kept_.end() || found->second.id != stepping.bags) return {Reason::kRetry};
  Kept& kept = found->second;
  if (!kept.vectors) return {Reason::kCorrupt};
  kept.used_at = now;

  // It must come to no more than a program could have sent as rows.
  const std::size_t row_bytes = sizeof(PatchHead) + stepping.terms.input_bytes();
  std::size_t total = 0;
  std::size_t forwarded_bytes = 0;
  std::pair<ServerId, ForwardedVectors*> last{};
  new_vectors_.clear();
  for (PatchReader reader(patches); const auto block = reader.next();) {
    const auto rows = count_patches(block->patches);
    if (!rows) return {Reason::kCorrupt};
    const std::size_t own = *rows * row_bytes;
    total += sizeof(BlockHead) + own;
    bool fits = own <= kMaxBlockPatchBytes && total <= kMaxWriteBytes;
    block->for_each([&](const PatchHead& /*patch*/, Bytes list) {
      fits = fits && VectorList{list}.lies_in(kept.vectors->size, stepping.terms.input_bytes());
    });
    if (!fits) {
      const bool is_intact = block->is_intact(write.region, PatchOp::kStep, kBlockBytes);
      return {is_intact ? Reason::kInvalid : Reason::kCorrupt};
    }
    const ShardId shard = block->head.shard;
    const ServerId backup = shard < map.shards.size() ? map.shards[shard].backup : kNoServer;
    if (last.second == nullptr || last.first != backup) last = {backup, &kept.forwarded[backup]};
    forwarded_bytes +=
        sizeof(BlockHead) + sizeof(Version) +
        last.second->choose(block->patches, stepping.terms, kept.vectors->size, new_vectors_).bytes;
  }
  return {std::nullopt, kept.vectors, total, forwarded_bytes};
}

}  // namespace ff
