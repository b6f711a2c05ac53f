#include "tensor/run_builder.h"

#include "tensor/hashing.h"
#include "tensor/loops.h"

namespace tidecp::tensor {
namespace {

// About 1% of the cells that a run lacks pass its filter.
constexpr size_t kFilterBitsPerCell = 12;
constexpr size_t kUsualBytesPerCell = 10;
constexpr size_t kMostBlockBytes = (kMaxModes + 2) * (sizeof(Coding) + kMostColumnBytes);

template <class T>
std::span<T> take(std::byte*& next, size_t items) {
  return {reinterpret_cast<T*>(std::exchange(next, next + items * sizeof(T))), items};
}

// The nonzeros among some counts, and the sum of the squares of their values.
template <class Count>
std::pair<int64_t, double> weigh(std::span<const Count> counts, Values values) {
  const ValueTable& value = ValueTable::of(values);
  std::array<double, 4> sums{};  // One sum would wait for each addition.
  size_t i = 0;
  for (; i + sums.size() <= counts.size(); i += sums.size()) {
    for (size_t k = 0; k < sums.size(); ++k) sums[k] += std::pow(value(counts[i + k]), 2);
  }
  for (; i < counts.size(); ++i) sums[0] += std::pow(value(counts[i]), 2);
  return {std::ssize(counts) - std::ranges::count(counts, 0),
          sums[0] + sums[1] + sums[2] + sums[3]};
}

}  // namespace

RunBuilder::RunBuilder(Run::Kind kind, size_t most_pieces) : run_(std::make_shared<Run>(kind)) {
  starts_.reserve(divide_up(most_pieces, kBlockCells));
  packed_.reserve(most_pieces * kUsualBytesPerCell + kMostBlockBytes);
  if (kind.has_filter()) filter_.resize(most_pieces * kFilterBitsPerCell / 64 + 1);
  std::ranges::fill(filter_, 0);
  run_->filter_ = filter_;
}

void RunBuilder::add(const Table& table, size_t first, size_t end) {
  while (first < end) {
    const size_t rows = std::min(end - first, kBlockCells - size_);
    for (int mode = 0; mode < table.modes; ++mode) {
      std::copy_n(&table.index[mode][first], rows, &index_[mode][size_]);
    }
    std::copy_n(&table.before[first], rows, &before_[size_]);
    std::copy_n(&table.after[first], rows, &after_[size_]);
    first += rows;
    size_ += rows;
    if (size_ == kBlockCells) seal_block();
  }
}

Coding RunBuilder::encode_counts(const double* counts, int sign, uint8_t* packed) {
  const Run::Kind kind = run_->kind_;
  std::array<uint32_t, kBlockCells> whole;
  const std::span<const uint32_t> numbers(whole.data(), size_);
  const bool are_whole = to_whole({counts, size_}, whole.data());
  const auto [nonzeros, energy] =
      are_whole ? weigh(numbers, kind.values) : weigh(std::span(counts, size_), kind.values);
  run_->nonzeros_ += sign * nonzeros;
  run_->energy_ += sign * energy;
  if (are_whole) {
    return encode_numbers(numbers, kind.is_tight() ? Style::kPatched : Style::kPlain, packed);
  }
  return encode_doubles({counts, size_}, packed);
}

void RunBuilder::add_to_filter() {
  std::array<const Index*, kMaxModes> columns{};
  for (int mode = 0; mode < kMaxModes; ++mode) columns[mode] = index_[mode].data();
  std::array<uint64_t, kBlockCells> room;
  const std::span hashes = slice(room, 0, size_);
  hash_cells(slice(columns, 0, run_->kind_.modes), hashes);
  for (const uint64_t hash : hashes) filter_[run_->filter_word(hash)] |= Run::filter_bits(hash);
}

void RunBuilder::seal_block() {
  Run& run = *run_;
  const int modes = run.kind_.modes;
  uint64_t any_before = 0;
  for (const double count : slice(before_, 0, size_)) any_before |= std::bit_cast<uint64_t>(count);
  const Run::Start start{head({index_[0][0], index_[1][0]}), packed_.size(), any_before != 0};
  starts_.push_back(start);

  packed_.resize(start.offset + kMostBlockBytes);
  uint8_t* codings = &packed_[start.offset];
  uint8_t* next = codings + (modes + 1 + start.has_before) * sizeof(Coding);
  const auto note = [&](Coding coding) {
    std::memcpy(std::exchange(codings, codings + sizeof coding), &coding, sizeof coding);
    next += coding.bytes(size_);
  };
  for (int mode = 0; mode < modes; ++mode) {
    const Style style = run.kind_.is_tight() ? tight_style(mode) : Style::kPlain;
    note(encode_numbers(slice(index_[mode], 0, size_), style, next));
    run.last_cell_[mode] = index_[mode][size_ - 1];
    if (run.size_ == 0) run.first_cell_[mode] = index_[mode][0];
  }
  note(encode_counts(after_.data(), 1, next));
  if (start.has_before) note(encode_counts(before_.data(), -1, next));
  packed_.resize(next - packed_.data());

  if (!filter_.empty()) add_to_filter();
  run.size_ += std::exchange(size_, 0);
}

RunPointer RunBuilder::finish() {
  if (size_ > 0) seal_block();
  Run& run = *run_;
  if (run.size_ == 0) return nullptr;

  packed_.resize(packed_.size() + kPackingSlack, 0);
  const size_t bytes =
      filter_.size() * sizeof(uint64_t) + starts_.size() * sizeof(Run::Start) + packed_.size();
  std::byte* next = run.memory_.emplace(bytes).data();
  run.filter_ = take<uint64_t>(next, filter_.size());
  run.starts_ = take<Run::Start>(next, starts_.size());
  run.packed_ = take<uint8_t>(next, packed_.size());
  std::ranges::copy(filter_, run.filter_.begin());
  std::ranges::copy(starts_, run.starts_.begin());
  std::ranges::copy(packed_, run.packed_.begin());
  return std::move(run_);
}

RunPointer build_run(Run::Kind kind, std::span<const Piece> pieces) {
  RunBuilder builder(kind, pieces.size());
  for (const Piece& piece : pieces) builder.add(piece);
  return builder.finish();
}

RunPointer build_run(Run::Kind kind, const Table& table) {
  RunBuilder builder(kind, table.size());
  builder.add(table);
  return builder.finish();
}

}  // namespace tidecp::tensor
