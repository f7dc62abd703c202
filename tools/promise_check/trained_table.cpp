#include "trained_table.h"

#include <fairfetch/keyed.h>
#include <fairfetch/snapshots.h>

#include <cstring>

namespace promise {
namespace {

constexpr double kHugeEpsilon = 0x1p90;

ff_step step_for(const Shape& shape) {
  return {.rows = {.first_byte = shape.layout == Layout::kKeyed ? 0U : FF_BLOCK_SIZE,
                   .row_bytes = shape.row_bytes()},
          .element = shape.element,
          .rule = shape.rule,
          .learning_rate = shape.rule == FF_SGD ? 1 : kHugeEpsilon,
          .epsilon = kHugeEpsilon,
          .number = 1};
}

// It fills the first block, and tells `fairfetch restore` where the rows lie.
std::string npy_header(const Shape& shape) {
  std::string header("\x93NUMPY\x01\x00\xf6\x0f", 10);
  header += "{'descr': '<f" + std::to_string(shape.element_bytes()) +
            "', 'fortran_order': False, 'shape': (" + std::to_string(shape.rows) + ", " +
            std::to_string(shape.columns) + "), }";
  header.resize(FF_BLOCK_SIZE - 1, ' ');
  return header + '\n';
}

Handle create_region(Session& session, const std::string& name, const Shape& shape) {
  ff_region* region = nullptr;
  if (shape.layout == Layout::kKeyed) {
    const ff_keyed_options options{.rows = {.columns = shape.columns}, .rule = shape.rule};
    require(ff_open_keyed(session.job, name.c_str(), &options, &region));
    return Handle(region);
  }
  const ff_region_options options{FF_BLOCK_SIZE + shape.rows * shape.row_bytes()};
  const ff_step step = step_for(shape);
  require(shape.layout == Layout::kStateInline
              ? ff_create_for_steps(session.job, name.c_str(), &options, &step, 0, &region)
              : ff_create_hidden(session.job, name.c_str(), &options, shape.row_bytes(), &region));
  const std::string header = npy_header(shape);
  const std::uint64_t offset = 0;
  require(ff_scatter(region, &offset, 1, header.size(), header.data()));
  require(ff_publish(region));
  return Handle(region);
}

}  // namespace

double Vectors::get(std::size_t vector, std::size_t column) const {
  const auto as = [&](auto number) -> double {
    std::memcpy(&number, &bytes_[vector * stride_ + column * sizeof number], sizeof number);
    return number;
  };
  return element_bytes_ == sizeof(double) ? as(0.0) : as(0.0F);
}

void Vectors::set(std::size_t vector, std::size_t column, double number) {
  const auto put = [&](auto typed) {
    std::memcpy(&bytes_[vector * stride_ + column * sizeof typed], &typed, sizeof typed);
  };
  element_bytes_ == sizeof(double) ? put(number) : put(static_cast<float>(number));
}

Handle open_handle(Session& session, const std::string& name) {
  ff_region* region = nullptr;
  require(session.call([&] { return ff_open(session.job, name.c_str(), &region); }));
  return Handle(region);
}

void TrainedTable::create(Session& session, const std::string& name, const Shape& shape) {
  const Handle region = create_region(session, name, shape);
  if (shape.rule == FF_SGD) return;
  ff_step step = step_for(shape);
  step.rows.region = region.get();
  ff_rows state{};
  require(ff_open_state(&step, &state));
  ff_close(state.region);
}

TrainedTable::TrainedTable(Session& session, const std::string& name, const Shape& shape)
    : TrainedTable(session, open_handle(session, name), shape) {}

TrainedTable::TrainedTable(Session& session, Handle region, const Shape& shape)
    : shape_(shape), region_(std::move(region)) {
  ff_keyed_rows keyed{};
  if (shape.layout == Layout::kKeyed)
    require(session.call([&] { return ff_use_keys(region_.get(), &keyed); }));
  ff_region_info info{};
  ff_describe(region_.get(), &info);
  if (shape.rule == FF_SGD || info.kind == FF_REGION_SEALED) return;
  const ff_step described = step({}, nullptr);
  ff_rows state{};
  require(session.call([&] { return ff_find_state(&described, &state); }));
  state_.reset(state.region);
  state_bytes_ = state.row_bytes;
}

std::size_t TrainedTable::state_columns() const {
  if (!state_) return 0;
  return shape_.rule == FF_ROW_WISE_ADAGRAD ? 1 : shape_.columns;
}

Vectors TrainedTable::new_rows(std::size_t count) const {
  return {count, shape_.row_bytes(), shape_.element_bytes()};
}

Vectors TrainedTable::new_states(std::size_t count) const {
  return {count, state_bytes_, shape_.element_bytes()};
}

ff_rows TrainedTable::rows(const Ids& ids, void* data) const { return step(ids, data).rows; }

ff_step TrainedTable::step(const Ids& ids, void* data) const {
  ff_step step = step_for(shape_);
  step.rows.region = region_.get();
  step.rows.ids = ids.data();
  step.rows.count = ids.size();
  step.rows.data = data;
  step.state = state_.get();
  return step;
}

Snapshot::Snapshot(Session& of, const std::vector<ff_region*>& regions, bool writable)
    : session(of) {
  const std::string folder = "saved-" + std::to_string(Dice().new_value()) + '/';
  std::vector<const char*> texts;
  names.reserve(regions.size());
  texts.reserve(regions.size());
  while (names.size() < regions.size())
    texts.push_back(names.emplace_back(folder + std::to_string(names.size())).c_str());
  const ff_snapshot_options options{.writable = writable ? 1 : 0};
  std::vector<ff_region*> made(regions.size());
  const ff_status status = session.call(
      [&] { return ff_snapshot(regions.data(), texts.data(), made.size(), &options, made.data()); },
      Kind::kSnapshot);
  end_ns = now_ns();
  if (status == FF_OK) copies = std::vector<Handle>(made.begin(), made.end());
}

Snapshot::~Snapshot() {
  for (const std::string& name : names)
    session.call([&] { return ff_delete(session.job, name.c_str()); });
}

}  // namespace promise
