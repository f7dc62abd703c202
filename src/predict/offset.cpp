#include "predict/offset.h"

#include "base/knobs.h"
namespace ff {
namespace {

constexpr std::uint8_t kVotesToElect = 4;
constexpr std::uint16_t kMaxSupport = 16;
constexpr std::uint16_t kFullCredit = 32;
// Within a region, columns' widths can't be told from their sizes.
constexpr std::array<float, 8> kSlopes = {2, 0.5F, 4, 0.25F, 8, 0.125F, 2, 0.5F};

}  // namespace

Address OffsetSource::Rule::apply(const Read& source) const {
  const double middle = source.address - source.area.begin + 0.5;
  return base + static_cast<Address>(static_cast<std::uint64_t>(middle * slope));
}

OffsetSource::OffsetSource(Budget budget)
    : ballots_(std::min<std::size_t>(budget.bytes / 3, 16 << 10)),
      max_regions_(std::clamp<std::size_t>(budget.bytes * 2 / 3 / sizeof(Rules), 1, 64)) {
  rules_.reserve(max_regions_);
}

void OffsetSource::observe(Event& event, Arbiter& arbiter) {
  if (event.explained) return;
  const Read read{event.address, event.area};
  if (event.needed_fetch()) {
    // The read just before, and one from further back, the nearer the likelier.
    const std::uint64_t draw = mix(event.tick);
    const std::uint32_t lag = 2 + draw % (recent_.size() - 1) / (1 + (draw >> 32) % 2);
    learn(recent_[(recent_count_ - 1) % recent_.size()], read);
    learn(recent_[(recent_count_ - lag) % recent_.size()], read);
  }
  recent_[recent_count_++ % recent_.size()] = read;

  if (Rules* rules = rules_of(event.area.begin)) apply(*rules, event, arbiter);
}

// Tries the rules that have lately paid, and one of the others.
void OffsetSource::apply(Rules& rules, const Event& event, Arbiter& arbiter) {
  const std::uint32_t holding = rules.by_part[event.area.part(event.address)];
  const std::uint32_t resting = holding & ~rules.lively;
  const std::uint32_t woken = resting == 0 ? 0 : 1U << random_bit(resting, hash_of(event.tick));
  const Context place =
      context_of(SourceId::kOffset, event.area.begin, event.outcome >= Outcome::kPrefetchHit);
  for (std::uint32_t left = (holding & rules.lively) | woken; left != 0; left &= left - 1) {
    const int index = std::countr_zero(left);
    Rule& rule = rules.rules[index];
    const Context context = context_of(place, rule.base, std::bit_cast<std::uint32_t>(rule.slope));
    const Address target = rule.apply({event.address, event.area});
    if (arbiter.offer(target, {context, rule.support >= kMaxSupport ? 0.3F : 0.1F})) {
      rule.credit = kFullCredit;
      rules.lively |= 1U << index;
    } else if (rule.credit > 0 && --rule.credit == 0) {
      rules.lively &= ~(1U << index);
    }
  }
}

void OffsetSource::learn(const Read& source, const Read& target) {
  if (source.address == 0 || source.address == target.address) return;
  const bool same_region = source.area.begin == target.area.begin;
  if (!same_region || target.address != source.address + 1) vote(source, target, 1);
  if (same_region) {
    vote(source, target, kSlopes[recent_count_ % kSlopes.size()]);
  } else if (source.area.blocks != target.area.blocks) {
    vote(source, target,
         static_cast<float>(target.area.blocks) / static_cast<float>(source.area.blocks));
  }
}

void OffsetSource::vote(const Read& source, const Read& target, float slope) {
  Rule rule{.slope = slope, .support = 1, .credit = kFullCredit};
  rule.base = target.address - rule.apply(source);
  const std::uint64_t hash =
      hash_of(source.area.begin, std::bit_cast<std::uint32_t>(slope), rule.base);
  const auto tag = static_cast<std::uint16_t>(hash >> 16);
  const auto voter = static_cast<std::uint8_t>(hash_of(source.address) >> 56);
  Ballot& ballot = ballots_[hash];
  if (ballot.tag != tag) {
    if (ballot.votes <= 1) {
      ballot = {tag, voter, 1};
    } else {
      --ballot.votes;
    }
  } else if (std::exchange(ballot.voter, voter) != voter && ++ballot.votes >= KN("OV",4)) {
    ballot.votes = 1;
    adopt(source, rule);
  }
}

OffsetSource::Rules* OffsetSource::rules_of(Address region) {
  const auto found = std::find_if(rules_.begin(), rules_.end(),
                                  [region](const Rules& rules) { return rules.region == region; });
  return found == rules_.end() ? nullptr : &*found;
}

// A rule that keeps being elected holds its place against newcomers.
void OffsetSource::adopt(const Read& source, const Rule& rule) {
  Rules* rules = rules_of(source.area.begin);
  if (rules == nullptr) {
    rules =
        rules_.size() < max_regions_ ? &rules_.emplace_back() : &rules_[++replaced_ % max_regions_];
    *rules = {source.area.begin};
  }
  Rule* slot = std::ranges::find_if(rules->rules, [&](const Rule& known) {
    return known.support == 0 || (known.base == rule.base && known.slope == rule.slope);
  });
  if (slot == rules->rules.end()) {
    slot = &rules->rules[mix(++replaced_) % rules->rules.size()];
    if (--slot->support != 0) return;
  }

  const std::uint32_t bit = 1U << (slot - rules->rules.data());
  if (slot->support == 0) {
    *slot = rule;
    rules->lively |= bit;
    for (std::uint32_t& part : rules->by_part) part &= ~bit;
  } else if (slot->support < kMaxSupport) {
    ++slot->support;
  }
  rules->by_part[source.area.part(source.address)] |= bit;
}

std::size_t OffsetSource::memory_bytes() const {
  return sizeof *this + ballots_.memory_bytes() + rules_.size() * sizeof(Rules);
}

}  // namespace ff
