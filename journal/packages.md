# Packages and names

## Problem

The rule against cycles left out the library. Its packages `client`, `content`, `crypto`, `heads`, `host` and `people` formed cycles, and five
packages were in both `chainmail-client` and `chainmail-device`. The device's own rule counted three packages as one.

## What was done

`ModuleRulesTest` now checks the packages of every jar, and fails if any but `org.chainmail.client` and its `content` is in two jars. The manual names those two.

| Move | The cycle or split that it ended |
|---|---|
| `Heads`, `Colleagues` and `OnCall` to `client` | `Device` gives them out and `OnCall` takes a `Device`. Their constructors are no longer public |
| SQLite to `client.sqlite` | The store's interface and its implementation shared a package across jars |
| `Aead` and `Entropy` to `client.primitives`, `Letter` to `client` | Values used `crypto`, whose formats use the values |
| `Legible` to `client.text`, `Carrier` to `content` | The values reached up into `content` |
| `NettyHost` takes its WebSocket clients | It took all of `DeviceHost` |

## One reference stays

`Message.content()` gives a `Content`, and `Content` and `Sight` take messages and give `SendOptions`. The manual of this or the last release shows each of those, in its package. So
`client` and `client.content` must name each other, unless programs change. The rule lets that one reference from `Message` to `Content` through, and no other.

| Option | Why not |
|---|---|
| Move `Content` into `client` | It breaks the import in the example bot, and gains a user nothing |
| Have `Content` take interfaces that `Message` implements | `Sight.declareIn` still gives `SendOptions`, and `Payload` would have to move |

Neither was built.

## Names

The authority called its directory a roster. `Records`, `Draft`, `Shown`, `Account` and `Segment` each named two things, and one of each pair is now
`StoredLayouts`, `JudgedOrders`, `Printed`, `Payer` and `RaftSegment`.
