#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>
#include <vector>

namespace ff::paging {

// An endless array, which takes memory only for the leaves that have been changed.
template <typename Value>
class SparseArray {
 public:
  explicit SparseArray(Value initial = {}) : initial_(std::move(initial)) {}

  [[nodiscard]] const Value& get(std::size_t index) const {
    const std::size_t leaf = index / kLeaf;
    return leaf < leaves_.size() && !leaves_[leaf].empty() ? leaves_[leaf][index % kLeaf]
                                                           : initial_;
  }
  // The reference stays valid for the life of the array.
  Value& at(std::size_t index) {
    const std::size_t leaf = index / kLeaf;
    if (leaf >= leaves_.size()) leaves_.resize(leaf + 1);
    if (leaves_[leaf].empty()) leaves_[leaf].assign(kLeaf, initial_);
    return leaves_[leaf][index % kLeaf];
  }
  // Calls visit(index, value) from `first` up to `end`. It may skip values that were never changed.
  template <typename Visit>
  void for_each(std::size_t first, std::size_t end, Visit visit) {
    end = std::min(end, leaves_.size() * kLeaf);
    for (std::size_t leaf = first / kLeaf; leaf * kLeaf < end; ++leaf) {
      const std::size_t leaf_end = std::min(end, leaf * kLeaf + leaves_[leaf].size());
      for (std::size_t index = std::max(first, leaf * kLeaf); index < leaf_end; ++index) {
        visit(index, leaves_[leaf][index % kLeaf]);
      }
    }
  }

 private:
  static constexpr std::size_t kLeaf = 1024;

  Value initial_;
  std::vector<std::vector<Value>> leaves_;
};

}  // namespace ff::paging
