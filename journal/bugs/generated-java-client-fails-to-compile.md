# The Java client that OpenAPI Generator made did not compile

**Found by** the model tester of outside clients and tools.

**Cause.** The description was valid. But the schema `Level` collides with a class that the generated code imports, and a schema that only points at a string's becomes `Object`.

**Fix.** `Level` is `PriceLevel`, and those schemas have their own type and pattern. No message changes. The client from version 7.29.0 compiles.

**Cost.** A client that is generated again has one class renamed.

**Test.** `DescriptionTest.everySchemaSuitsAGeneratedJavaClient` checks both rules. It doesn't run the generator, which with its build takes half a minute.
