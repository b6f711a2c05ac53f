#include "tools/cli/join.h"

#include <spdlog/spdlog.h>

#include <boost/json/value_to.hpp>
#include <future>
#include <thread>

#include "base/bytes.h"
#include "consensus/storage.h"
#include "env/os/doorbell.h"
#include "env/os/durable.h"

namespace tidecp::cli {
namespace {

namespace json = boost::json;
using Clock = std::chrono::steady_clock;

constexpr Duration kJoinPatience = 60s;
constexpr Duration kEnrolPatience = 5s;
constexpr Duration kQuestionPatience = 2s;

// The cluster may not have noticed yet that the node to be replaced is gone.
constexpr Duration kConflictPatience = 15s;

constexpr std::string_view kConfirmationPrefix = "joined-";

// An empty file, which says that the folder has a history, and that it is these contacts'. Later
// their addresses may go to another cluster, and that must not stop this node.
// With no contacts, it says that the folder began as a founder's.
std::filesystem::path confirmation(const Join& join) {
  uint64_t sum = 0;
  for (const std::string& contact : join.contacts) sum = checksum(contact, sum);
  return join.machine.dir / fmt::format("{}{:016x}", kConfirmationPrefix, sum);
}

bool is_confirmed(const Join& join) { return std::filesystem::exists(confirmation(join)); }

// The operator has then pointed the folder at these contacts later, and only they can confirm it.
bool is_confirmed_for_others(const Join& join) {
  return std::ranges::any_of(
      std::filesystem::directory_iterator(join.machine.dir), [](const auto& file) {
        return file.path().filename().native().starts_with(kConfirmationPrefix);
      });
}

bool has_history(const Join& join, NodeId id) {
  if (is_confirmed(join)) return true;
  os::Options options = join.machine;
  options.self = id;
  os::RealEnv env(options);
  return locked(env, [&] {
    return consensus::Log(consensus::Storage(env, join.trusts_rebooted_disks).load(), {})
               .last()
               .index > 0;
  });
}

// What a contact says of its cluster. It is empty if the contact did not answer.
struct Description {
  std::string contact;
  std::map<NodeId, std::string> addresses;
  Lineage lineage;
};

Description question(const Join& join, const std::string& contact) {
  Description description{contact};
  try {
    const client::Response response =
        client::Connection(contact, join.as_admin, kQuestionPatience).get("/v1/cluster");
    response.require_success();
    const json::value cluster = response.json();
    for (const json::value& node : cluster.at("nodes").as_array()) {
      description.addresses[node.at("id").to_number<NodeId>()] = node.at("address").as_string();
    }
    for (const auto& id : json::value_to<std::vector<std::string>>(cluster.at("ids"))) {
      description.lineage.push_back(std::stoull(id, nullptr, 16));
    }
  } catch (const std::exception& error) {
    spdlog::debug("{} did not name its cluster: {}", contact, error.what());
  }
  return description;
}

std::vector<Description> question_all(const Join& join) {
  std::vector<std::future<Description>> asked;
  asked.reserve(join.contacts.size());
  for (const std::string& contact : join.contacts) {
    asked.push_back(std::async(std::launch::async, question, std::cref(join), contact));
  }
  std::vector<Description> answers(asked.size());
  std::ranges::transform(asked, answers.begin(), &std::future<Description>::get);
  return answers;
}

NodeId enrol(const Join& join, const std::string& contact) {
  std::string target =
      "/v1/cluster/nodes?address=" + client::percent_encode(join.machine.advertise);
  if (join.replaces) target += fmt::format("&replaces={}", *join.replaces);
  const client::Response response =
      client::Connection(contact, join.as_admin, kEnrolPatience).post(target);
  response.require_success();
  return response.json().at("id").to_number<NodeId>();
}

bool may_pass(const Error& error) {
  return error.code() == Code::kUnavailable || error.code() == Code::kBusy;
}

// Asks every contact in turn, and `hearsay` after each round in which none had an answer.
Seat ask_for_seat(const Join& join, absl::FunctionRef<std::optional<NodeId>()> hearsay) {
  const auto began = Clock::now();
  for (;; std::this_thread::sleep_for(1s)) {
    for (const std::string& contact : join.contacts) {
      try {
        return {.id = enrol(join, contact), .is_new = true};
      } catch (const Error& error) {
        const Duration waited = Clock::now() - began;
        const bool is_last = &contact == &join.contacts.back() && waited > kJoinPatience;
        const bool too_early = error.code() == Code::kConflict && waited < kConflictPatience;
        if (is_last || !(may_pass(error) || too_early)) throw;
        spdlog::info("waiting to join: {}", error.what());
      }
    }
    const std::optional<NodeId> id = hearsay();
    if (id && join.replaces.value_or(*id) == *id)
      return {.id = *id, .is_new = true, .is_hearsay = true};
  }
}

// What this node's folder says of its cluster.
struct Origin {
  Lineage lineage;
  bool is_stray_copy = false;
  bool is_lone_founder = false;
};

Origin origin_of(NodeId self, consensus::Consensus& consensus, Env& env) {
  return locked(env, [&] {
    consensus.changed().wait_until(kNever, [&] { return consensus.has_started(); });
    const consensus::Members& members = consensus.members();
    return Origin{consensus.lineage(), consensus.is_stray_copy(),
                  self == 0 && members.size() == 1 && members.front().id == self};
  });
}

// The caller may have been a node that has left, and knows only the members of its time.
void check_hearsay(const Join& join, Seat& seat) {
  for (const std::string& contact : join.contacts) {
    try {
      const NodeId id = enrol(join, contact);
      seat.is_hearsay = false;
      if (id == seat.id) return;
      throw Error(Code::kConflict, "this node is node {} now: start it again", id);
    } catch (const Error& error) {
      if (!may_pass(error)) throw;
    }
  }
}

// Returns whether the matter is settled.
bool try_to_confirm(const Join& join, NodeId self, const Origin& own) {
  if (own.lineage.empty()) return false;
  std::string foreign;
  for (Description& theirs : question_all(join)) {
    if (theirs.lineage.empty()) continue;
    if (std::ranges::count(theirs.lineage, own.lineage.back()) == 0) {
      // A contact that has missed a resume proves nothing.
      if (std::ranges::count(own.lineage, theirs.lineage.back()) == 0) foreign = theirs.contact;
      continue;
    }
    // A move leaves a member that was absent with no address.
    const auto listed = theirs.addresses.find(self);
    const bool left_behind = listed != theirs.addresses.end() && listed->second.empty();
    if (own.is_stray_copy || left_behind) {
      Join in_its_own_place = join;
      in_its_own_place.replaces = self;
      ask_for_seat(in_its_own_place, [] { return std::nullopt; });
    }
    note_confirmed(join);
    return true;
  }
  if (foreign.empty()) return false;
  throw Error(Code::kConflict,
              "{} holds another cluster than the one at {}: empty it to join that one, or start "
              "without --join to keep its own",
              join.machine.dir.string(), foreign);
}

void keep_asking(const Join& join, Seat seat, consensus::Consensus& consensus, Env& env) {
  for (Duration pause = 1s;; pause = std::min<Duration>(2 * pause, 30s)) {
    std::this_thread::sleep_for(pause);
    try {
      const Origin own = origin_of(seat.id, consensus, env);
      // Its own cluster runs, and the contacts' addresses may go to another at any time.
      if (!own.is_lone_founder && !is_confirmed_for_others(join) &&
          locked(env, [&] { return consensus.caught_up(); })) {
        return note_confirmed(join);
      }
      if (seat.is_hearsay && own.lineage.empty()) check_hearsay(join, seat);
      if (try_to_confirm(join, seat.id, own)) return;
    } catch (const Error& error) {
      if (!may_pass(error) && error.code() != Code::kFull) env.die(error.what());
    }
  }
}

}  // namespace

void note_confirmed(const Join& join) {
  if (!is_confirmed(join)) os::write_new_file(confirmation(join), "");
}

Seat find_seat(const Join& join, const std::optional<StoredId>& stored) {
  if (stored && has_history(join, stored->id)) return {stored->id};
  const os::Doorbell doorbell(join.machine);
  Join request = join;
  // An earlier start gave a wrong address, and the member that it made must not stay behind.
  if (stored && !stored->asked_for.empty() && stored->asked_for != join.machine.advertise) {
    for (Description& theirs : question_all(join)) {
      const bool is_own = theirs.addresses[stored->id] == stored->asked_for;
      if (is_own && !join.replaces) request.replaces = stored->id;
    }
  }
  return ask_for_seat(request, [&] { return doorbell.wanted(); });
}

void confirm_cluster(const Join& join, Seat seat, consensus::Consensus& consensus, Env& env) {
  const Origin own = origin_of(seat.id, consensus, env);
  if (!own.is_stray_copy && is_confirmed(join)) return;
  const auto give_up_at = Clock::now() + kJoinPatience;
  for (; !try_to_confirm(join, seat.id, own); std::this_thread::sleep_for(1s)) {
    if (!own.is_lone_founder || own.lineage.empty()) {
      return std::thread(keep_asking, join, seat, std::ref(consensus), std::ref(env)).detach();
    }
    if (Clock::now() > give_up_at) {
      throw Error(Code::kUnavailable,
                  "{} holds a cluster of one, and no --join contact says that it is theirs: empty "
                  "it to join them, or start without --join",
                  join.machine.dir.string());
    }
    spdlog::info("waiting for a --join contact to name its cluster");
  }
}

}  // namespace tidecp::cli
