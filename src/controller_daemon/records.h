// A cluster's records, and how they are laid out under etcd's keys.
//
// etcd takes 128 keys in a commit, and its work grows with the keys that it has. So the records of
// regions with neighbouring ids share a key, a *page*. A large record keeps a key of its own, and
// so does one that an earlier release wrote, until it changes.
#pragma once

#include <functional>

#include "controller/catalog.h"

namespace ff {

// The head is not among them.
class Records {
 public:
  [[nodiscard]] std::optional<std::string> find(const std::string& key) const;
  void for_each(const std::function<void(const std::string&, const std::string&)>& visit) const;
  void apply(const Edit& edit);

  // A sum over the records, so it depends neither on their layout nor on the order of changes.
  [[nodiscard]] std::uint64_t digest() const { return digest_; }
  [[nodiscard]] std::uint64_t digest_after(const Edit& edit) const;

  // ---- By etcd's keys ----

  void load(const std::string& key, const std::string& value);
  // What etcd must change for that edit of the records.
  [[nodiscard]] Edit lay_out(const Edit& edit) const;
  // Adds the keys that a change of this record writes. Returns how many other bytes the new hold.
  std::size_t note_keys(const std::string& key, const std::optional<std::string>& value,
                        std::set<std::string>& keys) const;
  // The first so many, from this one on.
  [[nodiscard]] std::map<std::string, std::string> stored_from(const std::string& first,
                                                               std::size_t count) const;
  [[nodiscard]] std::size_t keys() const { return apart_.size() + pages_.size(); }

 private:
  using Page = std::vector<std::pair<RegionId, std::string>>;  // Sorted.

  [[nodiscard]] std::optional<std::string> find_in_page(const std::string& key) const;

  std::map<std::string, std::string> apart_;
  std::map<std::string, Page> pages_;
  std::uint64_t digest_ = 0;
};

}  // namespace ff
