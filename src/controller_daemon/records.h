// A cluster's records, and how they are laid out under etcd's keys.
//
// etcd takes 128 keys in a commit, and its work grows with the keys that it has. So the records of
// regions with neighbouring ids share a key, a *page*. A large record keeps a key of its own, and
// so does one that an earlier release wrote, until it changes.
//
// A value is a MessagePack array of the members that FF_FIELDS lists. The keys:
// - `head`: `[[history, sequence, token, digest, seal, each controller's last sequence, the
//   controllers' addresses, the number of adoptions], format]`. The format is 8, and a controller
//   refuses a later one. Formats 1 and 2 have only the inner array. Every commit rewrites it, on
//   condition that it is unchanged. The digest is the sum of a hash of each other record. The seal
//   is an HMAC of the history, keyed with the secret.
// - `map`: A whole cluster map. One of over 1 MiB is the byte `z`, and then `[its length, its raw
//   DEFLATE]`.
// - `map-difference`: If its epoch is higher, the current map: `map` with this epoch, these terms,
//   deletions and recalls, and up to 128 tenants' counts added or removed.
// - `announcement`: The byte `1` while the next commit may be on its way, and otherwise `0` or
//   missing.
// - `counters`, `tenant/ID`, `region/ID`, `agent/NODE`: The catalog.
// - `granted/TENANT/N`: A name of over 48 bytes in one of that tenant's grants, which has N in its
//   place.
// - `lost-grants`: How often each tenant has lost a right since format 5. Its own record has the
//   earlier count.
// - `receipts/N`: The ids and results of 32 deletions, renamings or operators' changes. The last
//   1,024 such pages are kept.
// - `intent`: Regions that get their names at one moment, or the earlier versions of one that is
//   renamed or unlinked, until all their records say so. In format 5 it may be a part of a folder
//   that is renamed.
// - `move/N`: A folder's old and new name, until the records of all its regions have the new one. N
//   has 20 digits. It changes the name in each record that has an earlier move's number.
// - `regions/N`: `[[id, record], ...]` for the regions whose ids divided by 32 give N. Only a
//   record of over 512 bytes, or one that an earlier release wrote, has a `region/ID` of its own.
//   The digest counts each as if it had.
// - `holds/NODE`: The replaced versions that are open on the node, and which tenants and processes
//   have them.
// - `~next`: A copy of the head of an announcement, on which the next commit depends. It is not in
//   the digest.
// - `~log/SEQUENCE`: What that commit changed, by which the other controllers follow. The last
//   4,096 are kept, or 64 MiB of them. They are not in the digest.
//
// Every release must open the samples `tests/saved_data/format-*.data` and
// `tests/control/format-*`.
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
