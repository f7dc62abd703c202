#include "sim/replay/instruments.h"

#include "sim/replay/costs.h"

namespace ff::sim {
namespace {

constexpr std::size_t kFlooderCacheBlocks = 4096;
constexpr std::size_t kFlooderHints = 512;
constexpr Nanos kFlooderPeriodNs = 100 * kMicrosecond;

std::size_t row_cache_blocks(const RegionSpec& table) {
  return std::min<std::size_t>(kFlooderCacheBlocks, table.blocks / 2 + 1);
}

}  // namespace

BlockFlooder::BlockFlooder(Setting& setting, NodeHost& node, const FlooderSpec& spec)
    : Flooder(setting, node, spec.tenant, CacheLayout(kFlooderCacheBlocks, kShortBlockBytes),
              FF_PREFETCH_OFF),
      region_(setting.regions[spec.region]),
      accuracy_(spec.accuracy) {
  attachment_.open(region_);
}

void BlockFlooder::advance(Nanos now) {
  due_ = now + kFlooderPeriodNs;
  const BlockCache& cache = attachment_.job().cache;
  std::erase_if(awaited_, [&](BlockKey key) {
    const EntryId entry = cache.reader().find(key);
    if (entry == kNoEntry || !cache.is_filled(entry)) return entry == kNoEntry;
    reads_owed_ += accuracy_;
    if (reads_owed_ >= 1 && try_hit(key)) {
      --reads_owed_;
      Access access{.key = key, .time = host_.clock()};
      attachment_.observe({&access, 1});
    }
    return true;
  });

  const std::size_t before = awaited_.size();
  for (std::size_t tries = before; tries < kFlooderHints; ++tries) {
    const BlockKey key{region_.id, static_cast<std::uint32_t>(next_block_++ % region_.blocks())};
    if (cache.reader().find(key) == kNoEntry) awaited_.push_back(key);
  }
  attachment_.prefetch(std::span(awaited_).subspan(before), PrefetchKind::kHint);
}

RowFlooder::RowFlooder(Setting& setting, NodeHost& node, const FlooderSpec& spec)
    : Flooder(setting, node, spec.tenant,
              CacheLayout(row_cache_blocks(setting.scenario.regions[spec.region])),
              FF_PREFETCH_OFF),
      region_(setting.regions[spec.region]),
      library_(node, attachment_),
      flood_(setting.scenario.regions[spec.region], attachment_.job().cache.layout().capacity(),
             spec.accuracy),
      row_(setting.scenario.regions[spec.region].row_bytes) {
  attachment_.open(setting.regions[spec.region]);
}

RowPart RowFlooder::part_of(std::span<const std::uint32_t> rows) {
  ids_.assign(rows.begin(), rows.end());
  return {&region_, 0, row_.size(), row_.size(), ids_, nullptr, CopyRows::place_of(row_.data())};
}

void RowFlooder::advance(Nanos now) {
  due_ = now + kFlooderPeriodNs;
  flood_.step(
      now,
      [this](std::uint32_t row) {
        return library_.holds(part_of({&row, 1}));
      },
      reads_, hints_);
  for (const std::uint32_t row : reads_) {
    const ReadChecker::Version floor = setting_.checker.begin_read({region_.id, row});
    // With no time to wait, it ends at once.
    library_.read({{part_of({&row, 1})}, 0, [&](ff_status status, const RowReading& /*reading*/) {
                     if (status == FF_OK) check({region_.id, row}, floor, FF_OK, row_);
                   }});
  }
  if (!hints_.empty()) library_.hint(part_of(hints_));
}

Probe::Probe(Setting& setting, NodeHost& node, std::size_t tenant, std::size_t region,
             Nanos period_ns)
    : Program(setting, node, tenant, CacheLayout(1, kShortBlockBytes), FF_PREFETCH_OFF),
      region_(setting.regions[region]),
      period_ns_(period_ns) {
  attachment_.open(region_);
}

BlockKey Probe::key_of(std::uint64_t read) const {
  return {region_.id, static_cast<std::uint32_t>(mix(read + 1) % region_.blocks())};
}

void Probe::advance(Nanos now) {
  due_ = now + period_ns_;
  const std::uint64_t read = reads_++;
  attachment_.read(read, key_of(read), setting_.timeout_ns);
}

void Probe::complete(std::uint64_t token, ff_status status, Bytes data) {
  check(key_of(token), 0, status, data);
  const Nanos due = started_ + static_cast<Nanos>(token) * period_ns_;
  host_.trips().end_read(attachment_.job().tenant, 0, host_.now() + kRingsNs - due, host_.now());
  latency_ns_.record(status == FF_OK ? host_.now() + kRingsNs - due : kNever);
}

}  // namespace ff::sim
