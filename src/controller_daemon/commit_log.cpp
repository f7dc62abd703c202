#include "controller_daemon/commit_log.h"

#include "base/pack.h"
#include "controller/catalog_keys.h"
#include "controller_daemon/rollback_check.h"

namespace ff {
namespace {

// At the highest rates these last several seconds. A controller that is further behind reads all.
constexpr std::size_t kMostEntries = 4096;
constexpr std::size_t kMostBytes = 64 << 20;
constexpr std::size_t kEntriesInARead = 32;
constexpr std::size_t kMostKeysInARead = 120;

struct Entry {
  std::vector<std::pair<std::string, std::optional<std::string>>> changes;
  std::vector<std::string> left_out;

  FF_FIELDS(changes, left_out)
};

// A map may not fit in a commit twice. Nodes must be told of each step of a region's life.
bool is_left_out(const std::string& key, const std::optional<std::string>& value) {
  constexpr std::size_t kMostLoggedBytes = 4096;
  return value && value->size() > kMostLoggedBytes && region_in_key(key) == 0;
}

std::string log_key(std::uint64_t sequence) {
  return fmt::format("{}{:016x}", kLogPrefix, sequence);
}

}  // namespace

EtcdClient::Range CommitLog::append(std::uint64_t sequence, const Edit& edit, Edit& writes) const {
  Entry entry;
  for (const auto& [key, value] : edit) {
    if (is_left_out(key, value)) {
      entry.left_out.push_back(key);
    } else {
      entry.changes.emplace_back(key, value);
    }
  }
  writes[log_key(sequence)] = pack(entry);
  const std::uint64_t kept = is_full_ ? sizes_.size() : kMostEntries;
  return {kLogPrefix, log_key(sequence - std::min(sequence, kept))};
}

void CommitLog::note(const Edit& edit) {
  std::size_t& size = sizes_.emplace_back();
  for (const auto& [key, value] : edit) {
    size += key.size() + (value && !is_left_out(key, value) ? value->size() : 0);
  }
  for (bytes_ += size; sizes_.size() > kMostEntries || bytes_ > kMostBytes; sizes_.pop_front()) {
    bytes_ -= sizes_.front();
    is_full_ = true;
  }
}

// One read sees the head, the last entries and the records that they leave out at one moment.
bool LogReader::read_unless(const std::optional<EtcdClient::Expectation>& expected) {
  std::set<std::string> left_out;
  for (bool is_first = true;; is_first = false) {
    std::vector<EtcdClient::Range> ranges{
        {kHeadKey}, {log_key(known_ + edits_.size() + 1), log_key(UINT64_MAX), kEntriesInARead}};
    for (const std::string& key : left_out) ranges.push_back({key});
    const auto found = etcd_.read_unless(is_first ? expected : std::nullopt, ranges);
    if (!found) return false;
    const auto value_of = [&](const std::string& key) {
      return found->contains(key) ? std::optional(found->at(key)) : std::nullopt;
    };
    const std::size_t had_edits = edits_.size();
    const std::size_t had_keys = left_out.size();
    while (const auto packed = value_of(log_key(known_ + edits_.size() + 1))) {
      const auto entry = unpack<Entry>(*packed);
      edits_.emplace_back(entry.changes.begin(), entry.changes.end());
      left_out.insert(entry.left_out.begin(), entry.left_out.end());
    }
    head_ = value_of(kHeadKey);
    is_whole_ = head_ && unpack_head(*head_).sequence == known_ + edits_.size() &&
                left_out.size() == had_keys;
    if (is_whole_) {
      for (const std::string& key : left_out) edits_.back()[key] = value_of(key);
    }
    if (is_whole_ || edits_.size() == had_edits || left_out.size() > kMostKeysInARead) return true;
  }
}

}  // namespace ff
