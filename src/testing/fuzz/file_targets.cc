// What a node finds on its disk.

#include <absl/strings/escaping.h>

#include "cluster/ledger/formats/formats.h"
#include "cluster/ledger/formats/samples.h"
#include "consensus/applier.h"
#include "consensus/messages.h"
#include "consensus/storage.h"
#include "fragments/code.h"
#include "fragments/shelf.h"
#include "testing/fuzz/scene.h"
#include "testing/fuzz/target.h"

namespace tidecp::fuzz {
namespace {

// Runs `task` on a machine that holds one file, and passes on what it throws.
void with_file(const std::string& name, BytesView bytes, absl::FunctionRef<void(Env&)> task) {
  sim::World world(1);
  sim::Machine& machine = world.machine(0);
  machine.drive().restore({{name, Bytes(bytes)}});
  machine.start([](Env&) { return nullptr; });
  world.run_until([&] { return machine.booted(); }, 1s);
  check(world.call(0, [&] { task(machine); }), "reading a file does not stop the node");
}

std::vector<Bytes> recorded_files(std::string_view prefix) {
  std::vector<Bytes> files;
  for (const auto& [name, bytes] : recording().disk) {
    if (name.starts_with(prefix) && !bytes.empty()) files.push_back(bytes);
  }
  return files;
}

consensus::Write load_control_file(BytesView bytes) {
  consensus::Write stored;
  with_file("control-a", bytes, [&](Env& env) { stored = consensus::Storage(env).load(); });
  return stored;
}

void open_control_log(BytesView bytes) {
  consensus::Log log(load_control_file(bytes), {});
  log.take_write(1);
}

void read_fragments(BytesView bytes) {
  std::optional<fragments::Shelf> shelf;  // Its tasks end with the machine.
  with_file("log-0", bytes, [&](Env& env) {
    shelf.emplace(env, fragments::Options()).start();
    std::vector<fragments::ObjectId> objects;
    shelf->drop_if([&](fragments::ObjectId object, fragments::Era) {
      objects.push_back(object);
      return false;
    });
    for (const fragments::ObjectId object : objects) shelf->get({object, 0});
  });
}

// The last k fragments, so that all the decoding is done.
std::vector<uint32_t> parity_indices(fragments::Shape shape) {
  std::vector<uint32_t> indices;
  for (uint32_t index = shape.width - shape.k; index < shape.width; ++index)
    indices.push_back(index);
  return indices;
}

// Full copies, and a code in each field.
constexpr std::array<fragments::Shape, 3> kShapes{{{1, 3}, {3, 7}, {3, 300}}};

void decode_segment(BytesView bytes) {
  wire::Reader reader(bytes);
  const fragments::Shape shape = kShapes[reader.varint() % kShapes.size()];
  std::vector<fragments::Fragment> fragments;
  for (const uint32_t index : parity_indices(shape)) {
    fragments.push_back({index, reader.get<Bytes>()});
  }
  fragments::decode(shape, fragments);
}

std::vector<Bytes> sample_segments() {
  std::vector<Bytes> samples;
  for (const fragments::Shape shape : kShapes) {
    Bytes& sample = samples.emplace_back(wire::encode(samples.size()));
    for (const Bytes& fragment : fragments::encode(shape, Bytes(100, 'x'), parity_indices(shape))) {
      sample += wire::encode(fragment);
    }
  }
  return samples;
}

void apply_record(BytesView bytes) {
  ledger::State state = recording().state;
  state.apply(1'000'000, ledger::decode_record(bytes));
  check(state.flaw().empty(), state.flaw());
  ledger::decode_snapshot(ledger::encode_snapshot(state));
}

std::vector<Bytes> recorded_records() {
  std::vector<Bytes> records;
  for (const Bytes& message : recording().messages) {
    wire::Reader reader(message);
    if (reader.get<net::MessageKind>() != consensus::Append::kKind) continue;
    reader.get<ClusterId>();
    const auto append = reader.get<consensus::Append>();
    for (const consensus::Entry& entry : *append.entries) {
      if (const auto* record = std::get_if<Bytes>(&entry.payload)) {
        records.push_back(consensus::unpack(*record));
      }
    }
  }
  records.push_back(ledger::encode_record(ledger::Convert{}, kLevel8));
  records.push_back("\2" + absl::HexStringToBytes(ledger::kRecordOfFormat2));
  return records;
}

// Cursors stay encoded until they are used.
void read_snapshot(BytesView bytes) {
  const ledger::State state = ledger::decode_snapshot(bytes);
  ledger::encode_snapshot(state);
  state.cursors.list({});
}

std::vector<Bytes> sample_snapshots() {
  ledger::State held = recording().state;
  held.roster.members.begin()->second.protocol = kLevel6 - 1;
  return {ledger::encode_snapshot(recording().state), ledger::encode_snapshot(held),
          "\2" + absl::HexStringToBytes(ledger::kSnapshotOfFormat2)};
}

}  // namespace

Targets file_targets() {
  return {
      {"control_file", open_control_log, [] { return recorded_files("control-"); }},
      {"fragment_file", read_fragments, [] { return recorded_files("log-"); }},
      {"segment", decode_segment, sample_segments},
      {"record", apply_record, recorded_records},
      {"snapshot", read_snapshot, sample_snapshots},
  };
}

}  // namespace tidecp::fuzz
