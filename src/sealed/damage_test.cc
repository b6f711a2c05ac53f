// A sealed file that is damaged, stale or wrongly written must give an error, and no wrong cell.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/bytes.h"
#include "env/sim/world.h"
#include "sealed/search.h"
#include "sealed/test_files.h"
#include "sealed/verify.h"
#include "tensor/kernels/kernels.h"
#include "tensor/test_data.h"

namespace tidecp::sealed {
namespace {

using tensor::Counts;
using testing::HasSubstr;

constexpr Policy kSmall{.page_cells = 150, .index_part_pages = 100};

tensor::CellStore small_store(uint64_t seed) {
  std::mt19937_64 random(seed);
  tensor::Entries entries = tensor::random_entries(random, 4, 400, 300);
  entries.counts[0] = 0.5;
  tensor::CellStore store(4, tensor::Values::kLog1p);
  store.apply(entries);
  return store;
}

// The cause of the kCorrupt that `work` throws, or nothing if it throws none.
std::string refusal(absl::FunctionRef<void()> work) {
  try {
    work();
    return "";
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), Code::kCorrupt) << error.what();
    return error.what();
  }
}

class Damage : public testing::Test {
 protected:
  // Each search must give only true cells, and all of them unless it is refused.
  void expect_no_wrong_cell(const Reader& reader) const {
    for (const bool by_index : {false, true}) {
      Filter filter;
      if (by_index) filter.keys[1] = {{Key{0, 2}, Key{0, 20}}};
      const auto collect = [&](const Reader& from, Counts& found) {
        search(from, filter,
               [&](const tensor::Entries& cells) { return add_counts(found, cells), true; });
      };
      Counts expected;
      Counts found;
      collect(sound_.reader, expected);
      const bool is_refused = !refusal([&] { collect(reader, found); }).empty();
      ASSERT_TRUE(is_refused ? std::ranges::includes(expected, found) : found == expected);
    }
  }

  // Returns why the file is refused, by opening or by verifying it.
  std::string refusal_of(const std::shared_ptr<File>& file, Identity identity) const {
    return refusal([&] {
      const Reader reader(file, identity);
      expect_no_wrong_cell(reader);
      verify(reader);
    });
  }
  std::string refusal_of(Bytes bytes) const {
    return refusal_of(std::make_shared<MemoryFile>(std::move(bytes)), sound_.identity);
  }

  // The same for a file whose checksums are right, but whose directory was changed.
  std::string refusal_after(absl::FunctionRef<void(Directory&, MemoryFile&)> edit) const {
    const auto file = std::make_shared<MemoryFile>(bytes_);
    Directory directory = sound_.reader.directory();
    edit(directory, *file);
    return refusal([&] { verify(Reader(file, write_directory(*file, parts_end_, directory))); });
  }

  // The same for one whose sections were changed.
  std::string refusal_with(absl::FunctionRef<void(std::map<uint32_t, Bytes>&)> edit) const {
    constexpr size_t kTrailerBytes = 24;
    auto sections = wire::decode<std::map<uint32_t, Bytes>>(
        BytesView(bytes_).substr(parts_end_, bytes_.size() - kTrailerBytes - parts_end_));
    edit(sections);
    const Bytes directory = wire::encode(sections);
    const std::array<uint64_t, 2> trailer{directory.size(), checksum(directory)};
    const auto file = std::make_shared<MemoryFile>(
        bytes_.substr(0, parts_end_) + directory +
        Bytes(reinterpret_cast<const char*>(&trailer), sizeof trailer) + "tideseal");
    return refusal_of(file, identify(*file));
  }

  const Sample sound_{small_store(1), kSmall};
  const Bytes bytes_ = sound_.file->bytes;
  const uint64_t parts_end_ = sound_.reader.directory().modes.back().index.back().part.end();
};

TEST_F(Damage, EveryChangedByteIsRefused) {
  ASSERT_EQ(refusal_of(bytes_), "");
  for (size_t at = 0; at < bytes_.size(); ++at) {
    Bytes changed = bytes_;
    changed[at] ^= 1 << at % 8;
    ASSERT_THAT(refusal_of(changed), HasSubstr("a sealed file")) << at;
  }
}

TEST_F(Damage, EveryCutIsRefusedBeforeOrAfterOpening) {
  for (size_t size = 0; size < bytes_.size(); ++size) {
    ASSERT_THAT(refusal_of(bytes_.substr(0, size)), HasSubstr("should have")) << size;
    const auto file = std::make_shared<MemoryFile>(bytes_);
    const Reader reader(file, sound_.identity);
    file->truncate(size);
    ASSERT_THAT(refusal([&] { identify(*file); }), HasSubstr("trailer")) << size;
    expect_no_wrong_cell(reader);
    // An open reader no longer needs the directory.
    ASSERT_EQ(refusal([&] { verify(reader); }).ends_with("is cut short"), size < parts_end_)
        << size;
  }
  EXPECT_THAT(refusal_of(bytes_ + "x"), HasSubstr("should have"));
}

TEST_F(Damage, AStaleFileOfTheSameSizeIsRefused) {
  tensor::CellStore store = small_store(1);
  tensor::Entries late = store.cells().entries();
  std::ranges::fill(late.counts, 0);
  Bytes stale;
  // Checksums are varints, so only some changes leave the size as it is.
  for (size_t cell = 0; stale.size() != bytes_.size(); ++cell) {
    ASSERT_LT(cell, late.size());
    tensor::CellStore changed = store;
    late.counts[cell] = 1;
    changed.apply(late);
    late.counts[cell] = 0;
    stale = Sample(changed, kSmall).file->bytes;
  }
  EXPECT_THAT(refusal_of(stale), HasSubstr("is not the one that was asked for"));

  // Nor may its pages show through under the right directory.
  EXPECT_THAT(refusal_of(stale.substr(0, parts_end_) + bytes_.substr(parts_end_)),
              HasSubstr("fails its checksum"));
}

TEST_F(Damage, AnUnknownSectionIsSkippedAndAnUnknownVersionRefused) {
  EXPECT_EQ(refusal_with([](auto& sections) { sections[99] = "later"; }), "");
  EXPECT_THAT(refusal_with([](auto& sections) { sections[2][0] = 2; }),
              HasSubstr("list of pages has format 2"));
  EXPECT_THAT(refusal_with([](auto& sections) { sections.erase(1); }), HasSubstr("has no summary"));
}

TEST_F(Damage, AFileThatWasWrittenWronglyIsRefused) {
  const auto expect = [&](std::string_view cause, absl::FunctionRef<void(Directory&)> edit) {
    EXPECT_THAT(refusal_after([&](Directory& changed, MemoryFile&) { edit(changed); }),
                HasSubstr(cause));
  };
  expect("number of modes", [](Directory& d) { d.summary.modes = 6; });
  expect("a time outside", [](Directory& d) { d.summary.times.last = {0, 3}; });
  expect("outside its tiles", [](Directory& d) { d.summary.tiles[0].last /= 2; });
  expect("misplaced part", [](Directory& d) { d.pages[1].part = d.pages[0].part; });
  expect("misplaced part", [](Directory& d) { d.pages[0].part.offset = ~uint64_t{0}; });
  expect("pages out of order",
         [](Directory& d) { d.pages[1].range.first = d.pages[0].range.last; });
  expect("page's range", [](Directory& d) { --d.pages[0].range.last; });
  expect("page's totals", [](Directory& d) { ++d.pages[0].totals.digest; });
  expect("page's totals", [](Directory& d) { d.pages[0].totals.energy = NAN; });
  expect("lacks a block", [](Directory& d) { d.pages[0].part = {0, 0, checksum("")}; });
  expect("out of their bounds", [](Directory& d) { ++d.modes[1].keys[0].least.low; });
  expect("index of other labels", [](Directory& d) { d.modes[2].index.pop_back(); });

  // The last part is the index of times. This one lists only the first page for each.
  const auto forget_pages = [&](Directory& changed, MemoryFile& file) {
    Mode& times = changed.modes.back();
    IndexBuilder index(times.labels, 1000, 1000);
    for (uint32_t number = 0; number < times.labels; ++number) index.add(0, {&number, 1});
    const uint64_t offset = times.index[0].part.offset;
    const auto store = [&](BytesView bytes) {
      file.write(offset, bytes);
      return Part{offset, static_cast<uint32_t>(bytes.size()), checksum(bytes)};
    };
    times.index.clear();
    index.end_pass(store, times.index);
  };
  EXPECT_THAT(refusal_after(forget_pages), HasSubstr("index that differs from its pages"));
}

void expect_every_pass_to_refuse(const std::shared_ptr<const Reader>& reader,
                                 std::string_view cause) {
  using tensor::CellStore;
  const std::vector<std::function<void(CellStore&)>> passes{
      [](CellStore& store) { store.find({}, 4); },
      [](CellStore& store) { store.cells().entries(); },
      [](CellStore& store) { store.load({}); },
      [](CellStore& store) { store.encode(0); },
      [](CellStore& store) { written(store); },
      [](CellStore& store) {
        std::vector<tensor::Matrix> factors;
        for (const tensor::Labels& labels : store.labels()) {
          tensor::Matrix& factor = factors.emplace_back(labels.size(), 1);
          for (size_t row = 0; row < labels.size(); ++row) factor(row, 0) = 1;
        }
        tensor::Matrix out;
        tensor::mttkrp(store.cells(), factors, 1, out);
      },
      [&](CellStore& store) {
        store.recut(std::vector{Range{0, reader->page_range(0).first}});
        store.shed_all_dead_labels();
      }};
  for (size_t i = 0; i < passes.size(); ++i) {
    CellStore store(4, tensor::Values::kLog1p);
    store.attach(reader, std::vector{Range()}, {}, 0);
    EXPECT_THAT(refusal([&] { passes[i](store); }), HasSubstr(cause)) << i;
  }
}

TEST_F(Damage, EveryPassRefusesAPageOutsideItsRange) {
  expect_every_pass_to_refuse(with_swapped_pages(small_store(1)), "out of its range");
}

TEST_F(Damage, EveryPassRefusesAPageWithUnsortedSources) {
  tensor::Table cells(4);
  cells.resize(3);
  for (int mode = 0; mode < 4; ++mode) std::ranges::fill(cells.index[mode], 0);
  std::ranges::fill(cells.after, 1);
  cells.index[0][1] = 1;
  const Bytes page = encode_page(cells);
  const auto file = std::make_shared<MemoryFile>(bytes_);
  file->write(0, page);
  Directory directory = sound_.reader.directory();
  directory.pages = {{{0, static_cast<uint32_t>(page.size()), checksum(page)}, Range(), {3}}};
  expect_every_pass_to_refuse(
      std::make_shared<Reader>(file, write_directory(*file, parts_end_, directory)),
      "sources out of order");
}

TEST_F(Damage, AnUnsyncedFileIsWholeOrRefusedAfterAPowerLoss) {
  std::set<bool> outcomes;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    sim::World world(seed);
    sim::Machine& machine = world.machine(0);
    machine.drive().restore({{"sealed", Sample(small_store(2), kSmall).file->bytes}});
    machine.start([](Env&) { return nullptr; });
    world.run_until([&] { return machine.booted(); }, 1s);
    ASSERT_TRUE(world.call(
        0, [&] { write_file(*machine.disk().open("sealed"), small_store(1), {}, kSmall); }));
    machine.lose_power();
    const Bytes left = machine.drive().save().at("sealed");
    ASSERT_EQ(refusal_of(left).empty(), left == bytes_) << seed;
    outcomes.insert(left == bytes_);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_F(Damage, ADisksErrorsReachTheCallerAndDoNotSpoilTheReader) {
  sim::World world(1);
  sim::Machine& machine = world.machine(0);
  machine.start([](Env&) { return nullptr; });
  world.run_until([&] { return machine.booted(); }, 1s);
  const auto has_code = [](Code code) {
    return testing::Throws<Error>(testing::Property(&Error::code, code));
  };
  ASSERT_TRUE(world.call(0, [&] {
    const std::shared_ptr<File> file = machine.disk().open("sealed");
    const auto write = [&] { return write_file(*file, small_store(1), {}, kSmall); };
    machine.drive().conditions().fail_writes = true;
    EXPECT_THAT(write, has_code(Code::kFull));
    machine.drive().conditions().fail_writes = false;
    const Reader reader(file, write());
    machine.drive().conditions().failing_reads = 1;
    EXPECT_THAT([&] { verify(reader); }, has_code(Code::kIo));
    verify(reader);

    file->sync();
    machine.drive().rot("sealed", 100);
    machine.drive().drop_caches();
    EXPECT_EQ(refusal([&] { verify(reader); }),
              "a sealed file's page at byte 0 fails its checksum");
  }));
}

TEST(Checksums, FindAFlippedBitAnywhere) {
  std::mt19937_64 random(2);
  tensor::CellStore store(4, tensor::Values::kLog1p);
  store.apply(tensor::random_entries(random, 4, 400, 50));
  const Sample sample(store, kSmall);
  verify_checksums(sample.reader);
  for (char& byte : sample.file->bytes) {
    byte ^= 4;
    EXPECT_THROW(verify_checksums(Reader(sample.file, sample.identity)), Error);
    byte ^= 4;
  }
}

}  // namespace
}  // namespace tidecp::sealed
