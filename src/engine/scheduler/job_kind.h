#pragma once

#include "engine/scheduler/plan.h"
#include "engine/scheduler/step.h"
#include "tensor/entries/packed_entries.h"

namespace tidecp::engine {

// One worker's part in one kind of work that runs beside the rounds. A kind owns its schedule, its
// state and its command. To add one, derive from CommandedJob and list it in Rounds::kinds_.
class JobKind {
 public:
  virtual ~JobKind() = default;

  virtual std::string_view name() const = 0;  // For the log.

  virtual void collect() LOCKED {}  // Takes in a job that ends without a command.

  // The root calls these in this order, each on all kinds, to fill in the commands. A step that has
  // any command is taken.
  virtual void describe(const Plan& /*plan*/, Activity& /*jobs*/) LOCKED {}
  virtual bool plan_alone(const Plan& /*plan*/) LOCKED { return false; }  // True ends the planning.
  virtual void plan(Plan& /*plan*/) LOCKED {}
  virtual void plan_with_round(Plan& /*plan*/) LOCKED {}

  // On the root, after a step that has changed the shares.
  virtual void note_tallies(std::span<const Tally> /*before*/,
                            std::span<const Tally> /*now*/) LOCKED {}

  // The command's way from the root to all workers. Empty bytes stand for one that does nothing.
  virtual Bytes encoded_command() const = 0;
  virtual void set_command(BytesView encoded) = 0;

  // Every worker carries the commands out in the same order, so these may be collective. They
  // return whether the share may have changed, and all workers must agree on that. If none has, and
  // there is no round, the root goes on without waiting for anyone.
  virtual bool before_round(const Step& step) = 0;
  virtual bool after_round(const Step& /*step*/) { return false; }

  // A round has stored these entries, which one kind may take, and they made these changes.
  virtual void note_entries(std::vector<tensor::PackedEntries>& /*entries*/) {}
  virtual void note_changes(const tensor::Cells& /*changes*/) {}
};

// `Command` is wire-encodable, and does nothing as it is first constructed.
template <class Command>
class CommandedJob : public JobKind {
 public:
  Bytes encoded_command() const final {
    Bytes encoded = wire::encode(command_);
    return encoded == wire::encode(Command()) ? Bytes() : encoded;
  }
  void set_command(BytesView encoded) final {
    command_ = encoded.empty() ? Command() : wire::decode_message<Command>(encoded);
  }

 protected:
  Command command_{};  // Of the step that is being planned or taken.
};

// The command of a kind that runs one job at a time.
enum class Action : uint8_t { kNone, kStart, kFinish };

}  // namespace tidecp::engine
