#include "client/keyed/calls.h"

#include <deque>
#include <mutex>
#include <numeric>

#include "client/checked_bags.h"
#include "client/keyed/numbering.h"
#include "client/keyed/states.h"
#include "client/spared_ids.h"
#include "client/step_terms_of.h"
#include "fairfetch/snapshots.h"

namespace ff::keyed {
namespace {

using Need = Numbering::Need;

Need only_values(std::size_t /*part*/) { return Need::kValues; }
Need all_rows(std::size_t /*part*/) { return Need::kRows; }

template <typename Part>
Numbering::Parts rows_of(std::span<const Part> parts) {
  Numbering::Parts rows;
  for (const Part& each : parts) {
    if (has_keys(each) && each.element != FF_FLOAT32) {
      fail(FF_INVALID, "keyed table '{}' holds float32", each.rows.region->handle->name);
    }
    rows.push_back(each.rows);
  }
  return rows;
}

template <typename Part>
std::vector<Part> with_rows(std::span<const Part> parts, std::span<const ff_rows> rows) {
  std::vector<Part> own(parts.begin(), parts.end());
  for (std::size_t at = 0; at < own.size(); ++at) own[at].rows = rows[at];
  return own;
}

// A read may need its ids again after it has filled its output.
void spare_ids(Numbering::Parts& parts, SparedIds& spared) {
  for (ff_rows& part : parts) {
    if (part.ids != nullptr) part.ids = spared.spare({part.ids, part.count}).data();
    if (part.stops != nullptr) part.stops = spared.spare({part.stops, part.count}).data();
  }
}

// It reads again if the numbers may have been those from before a restore.
template <typename Read>
auto read_by_number(std::span<const ff_rows> parts, absl::FunctionRef<Need(std::size_t)> need_of,
                    const Read& read) {
  while (true) {
    Numbering numbering(parts, need_of);
    numbering.complete();
    const auto status = read(numbering);
    if (status == FF_OK ? numbering.still_holds_after_reading() : numbering.still_holds())
      return status;
  }
}

std::size_t rows_in(const ff_rows& part) {
  if (part.stops == nullptr || part.ids == nullptr) return part.count;
  return std::transform_reduce(part.stops, part.stops + part.count, part.ids, std::size_t{0},
                               std::plus(), std::minus());
}

// A started reading outlasts its caller's ids.
class StartedParts {
 public:
  explicit StartedParts(std::span<const ff_rows> given) : parts_(given.begin(), given.end()) {
    for (ff_rows& part : parts_) {
      for (const std::uint64_t** ids : {&part.ids, &part.stops}) {
        if (*ids != nullptr) *ids = ids_.emplace_back(*ids, *ids + part.count).data();
      }
    }
    numbering_.emplace(parts_, only_values).complete();
  }

  [[nodiscard]] const Numbering::Parts& numbered() const { return numbering_->parts(); }

  void finish() {
    const std::scoped_lock lock(mutex_);
    if (!numbering_) return;
    if (numbering_->still_holds_after_reading()) {
      numbering_->fill_missing();
    } else {
      require_ok(read_rows(parts_, nullptr));
    }
    numbering_.reset();
  }

 private:
  Numbering::Parts parts_;
  std::vector<std::vector<std::uint64_t>> ids_;
  std::mutex mutex_;
  std::optional<Numbering> numbering_;
};

// The bags of one part, without the keys that have no row.
class PartedBags {
 public:
  PartedBags(ff_pooling& part, std::span<const Numbering::Missing> missing) {
    bags_.assign(part.bags, part.rows.count, part.rows.row_bytes, FF_FLOAT32);
    std::vector<bool> is_missing(part.rows.count);
    for (const Numbering::Missing& each : missing) is_missing[each.at] = true;
    const BagLists all = bags_.lists();
    for (std::uint32_t bag = 0; bag < all.bags; ++bag) {
      for (std::uint32_t at = all.starts[bag]; at < all.starts[bag + 1]; ++at) {
        if (is_missing[all.places[at]]) {
          left_out_.emplace_back(all.places[at], bag);
        } else {
          places_.push_back(all.places[at]);
        }
      }
      starts_.push_back(static_cast<std::uint32_t>(places_.size()));
    }
    part.bags.places = places_.data();
    part.bags.starts = starts_.data();
    part_ = missing.front().part;
  }

  void add_initial_values(const Numbering& numbering) {
    std::ranges::sort(left_out_);
    const std::size_t columns = bags_.lists().width;
    std::vector<float> row(columns);
    std::vector<float> sum(columns);  // The caller's may not be aligned.
    for (std::uint32_t last = UINT32_MAX; const auto& [place, bag] : left_out_) {
      if (std::exchange(last, place) != place) {
        numbering.fill_initial({part_, place}, reinterpret_cast<std::byte*>(row.data()));
      }
      std::memcpy(sum.data(), bags_.vectors()[bag], columns * sizeof(float));
      std::ranges::transform(sum, row, sum.begin(), std::plus());
      std::memcpy(bags_.vectors()[bag], sum.data(), columns * sizeof(float));
    }
  }

 private:
  std::size_t part_ = 0;
  CheckedBags bags_;
  std::vector<std::uint32_t> places_;
  std::vector<std::uint32_t> starts_{0};
  std::vector<std::pair<std::uint32_t, std::uint32_t>> left_out_;  // Each one's place and bag.
};

// A server meets unknown keys all the time, and its other rows should still be added up in place.
ff_status pool_with_missing(std::span<ff_pooling> parts, const Numbering& numbering) {
  std::deque<PartedBags> parted;
  for (auto rest = numbering.missing(); !rest.empty();) {
    const std::size_t part = rest.front().part;
    const std::size_t count = std::ranges::count(rest, part, &Numbering::Missing::part);
    parted.emplace_back(parts[part], rest.first(count));
    rest = rest.subspan(count);
  }
  const ff_status status = ff_pool_rows(parts.data(), parts.size());
  for (PartedBags& each : parted) {
    if (status == FF_OK) each.add_initial_values(numbering);
  }
  return status;
}

// A restore that came during the write may have forgotten its keys, which must be listed again.
void confirm(Numbering& used, std::span<const ff_rows> parts) try {
  if (used.still_holds_for_writes()) return;
  Numbering again(parts, all_rows);
  again.complete();
  const auto are_same = [](const ff_rows& left, const ff_rows& right) {
    return std::equal(left.ids, left.ids + left.count, right.ids);
  };
  if (!std::ranges::equal(used.parts(), again.parts(), are_same)) {
    fail(FF_WRITE_UNKNOWN, "the table, or the whole cluster, was restored meanwhile");
  }
} catch (const std::exception& error) {
  fail_surely(FF_WRITE_UNKNOWN,
              [&] { return fmt::format("can't confirm the write: {}", error.what()); });
}

}  // namespace

ff_status read_rows(std::span<const ff_rows> parts, const std::uint8_t* will_change) {
  Numbering::Parts own(parts.begin(), parts.end());
  SparedIds spared;
  for (const ff_rows& part : parts) spared.add_output(part.data, rows_in(part) * part.row_bytes);
  spare_ids(own, spared);
  const auto need_of = [&](std::size_t at) {
    return will_change != nullptr && will_change[at] != 0 ? Need::kRows : Need::kValues;
  };
  return read_by_number(own, need_of, [&](const Numbering& numbering) {
    const ff_status status =
        ff_read_rows_to_change(numbering.parts().data(), own.size(), will_change);
    if (status == FF_OK) numbering.fill_missing();
    return status;
  });
}

ff_status hint_rows(std::span<const ff_rows> parts) {
  return read_by_number(parts, only_values, [](const Numbering& numbering) {
    return ff_hint_rows(numbering.parts().data(), numbering.parts().size());
  });
}

std::function<void()> start_rows(std::span<const ff_rows> parts, ff_reading** reading) {
  auto started = std::make_shared<StartedParts>(parts);
  std::function<void()> finish = [started] { started->finish(); };
  require_ok(ff_read_rows_start(started->numbered().data(), parts.size(), reading));
  return finish;
}

ff_status pool_rows(std::span<const ff_pooling> parts) {
  Numbering::Parts rows = rows_of(parts);
  SparedIds spared;
  for (const ff_pooling& part : parts) {
    const ff_bags& bags = part.bags;
    spared.add_output(bags.data, bags.count * bags.stride + 2 * part.rows.row_bytes);
  }
  spare_ids(rows, spared);
  const auto need_of = [&](std::size_t at) {
    return parts[at].will_change != 0 ? Need::kRows : Need::kValues;
  };
  return read_by_number(rows, need_of, [&](const Numbering& numbering) {
    std::vector<ff_pooling> own = with_rows(parts, numbering.parts());
    if (numbering.missing().empty()) return ff_pool_rows(own.data(), own.size());
    return pool_with_missing(own, numbering);
  });
}

void write_rows(std::span<const ff_rows> parts,
                absl::FunctionRef<void(std::span<const ff_rows>)> write) {
  for (const ff_rows& part : parts) {
    require(part.region);
    part.region->handle->check_writable();
  }
  Numbering numbering(parts, all_rows);
  ff_job* const job = parts[0].region->job;
  const bool makes_rows = !numbering.is_complete();
  if (makes_rows) require_ok(ff_begin_step(job));
  try {
    numbering.complete();
    if (!numbering.missing().empty()) fail(FF_READ_ONLY, "the right to write has ended");
    const Cursor::SameHistory history(job->client.cursor());
    write(numbering.parts());
  } catch (const std::exception&) {
    if (makes_rows) std::ignore = ff_end_step(job);
    throw;
  }
  if (makes_rows) require_ok(ff_end_step(job));
  confirm(numbering, parts);
}

void write_steps(std::span<const ff_step> steps,
                 absl::FunctionRef<ff_status(const ff_step*)> write) {
  write_rows(rows_of(steps), [&](std::span<const ff_rows> rows) {
    require_ok(write(with_rows(steps, rows).data()));
  });
}

ff_status get_states(const ff_step& step) {
  const ff_step none = without_keys(step);
  require_ok(ff_get_states(&none));  // It checks the state.
  ff_rows rows = rows_of<ff_step>({&step, 1}).front();
  if (rows.count == 0) return FF_OK;
  require(rows.ids, rows.data);
  const std::vector<Key> keys(rows.ids, rows.ids + rows.count);  // `data` may overlap them.
  rows.ids = keys.data();
  return read_by_number({&rows, 1}, only_values, [&](const Numbering& numbering) {
    return guarded([&] {
      read_states(*rows.region->keyed, *step.state, terms_of(step),
                  {numbering.parts().front().ids, rows.count}, static_cast<std::byte*>(rows.data));
    });
  });
}

ff_step without_keys(const ff_step& step) {
  ff_step own = step;
  own.rows = step.rows.region->keyed->part({});
  return own;
}

}  // namespace ff::keyed
