<?xml version="1.0" encoding="UTF-8"?>
<!--
  Makes a container image of the unpacked release that this file is in: see docs/kubernetes.md.
  It is apart from the project's build, which therefore needs no registry.
-->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>org.chainmail</groupId>
  <artifactId>chainmail-image</artifactId>
  <version>1</version>
  <properties>
    <release>${project.basedir}/../..</release>
    <image>chainmail</image>
    <!-- Or "build", which pushes it to the image's registry. -->
    <goal>buildTar</goal>
    <architecture>amd64</architecture>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
  </properties>
  <build>
    <defaultGoal>process-resources jib:${goal}</defaultGoal>
    <resources>
      <!-- Jib needs something on the class path, though the entry point does not use it. -->
      <resource>
        <directory>${release}</directory>
        <includes>
          <include>LICENSE</include>
        </includes>
      </resource>
    </resources>
    <plugins>
      <plugin>
        <artifactId>maven-resources-plugin</artifactId>
        <version>3.5.0</version>
      </plugin>
      <plugin>
        <artifactId>maven-enforcer-plugin</artifactId>
        <version>3.6.3</version>
        <executions>
          <execution>
            <goals>
              <goal>enforce</goal>
            </goals>
            <configuration>
              <rules>
                <requireProperty>
                  <property>base</property>
                  <regex>.+</regex>
                  <message>Name a base image that has bash and Java 25, as in -Dbase=eclipse-temurin:25-jre.</message>
                </requireProperty>
                <!-- requireFilesExist misreads a path with ".." in it. -->
                <requireFilesSize>
                  <maxsize>2000000000</maxsize>
                  <files>
                    <file>${release}/lib/chainmail.jar</file>
                  </files>
                  <message>Use the copy of this file that is in an unpacked release.</message>
                </requireFilesSize>
              </rules>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <groupId>com.google.cloud.tools</groupId>
        <artifactId>jib-maven-plugin</artifactId>
        <version>3.5.2</version>
        <configuration>
          <from>
            <image>${base}</image>
            <platforms>
              <platform>
                <architecture>${architecture}</architecture>
                <os>linux</os>
              </platform>
            </platforms>
          </from>
          <to>
            <image>${image}</image>
          </to>
          <outputPaths>
            <tar>${project.build.directory}/chainmail.tar</tar>
          </outputPaths>
          <extraDirectories>
            <paths>
              <!-- Start-up caches suit only the Java that made them, and no server needs lab.jar. -->
              <path>
                <from>${release}</from>
                <into>/opt/chainmail</into>
                <includes>chainmail,lib/chainmail.jar,lib/*.options,sbom/*</includes>
              </path>
            </paths>
            <permissions>
              <permission>
                <file>/opt/chainmail/chainmail</file>
                <mode>755</mode>
              </permission>
            </permissions>
          </extraDirectories>
          <container>
            <appRoot>/opt/chainmail/licence</appRoot>
            <entrypoint>/opt/chainmail/chainmail</entrypoint>
            <user>10001:10001</user>
            <environment>
              <HOME>/tmp</HOME>
              <!-- Under HOME it would be lost with the container, and the authority's key with it. -->
              <CHAINMAIL_ACCOUNT_KEY>/run/chainmail/account-key</CHAINMAIL_ACCOUNT_KEY>
            </environment>
            <ports>
              <port>7400-7402</port>
              <port>7410</port>
              <port>7412</port>
              <port>7420</port>
              <port>7422-7423</port>
            </ports>
            <labels>
              <org.opencontainers.image.title>Chainmail</org.opencontainers.image.title>
              <org.opencontainers.image.licenses>Apache-2.0</org.opencontainers.image.licenses>
            </labels>
          </container>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
